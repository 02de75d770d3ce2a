//! Issuing, storing and renewing credentials.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use crate::common::Cluster;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use seine_net::{Authority, Credential, Error, Role};

const YEAR: Duration = Duration::from_secs(365 * 86_400);
/// Made for this test; no cluster has ever trusted them.
const SAMPLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/v1");

fn issue_at(cluster: &Cluster, role: Role, clock: SystemTime) {
    let credential = cluster.authority.issue_at(role, "test", clock).unwrap();
    credential.save(&cluster.credential(role)).unwrap();
}

#[test]
fn saved_files_are_private_and_keep_role_and_name() {
    let cluster = Cluster::new();
    let dir = cluster.dir.path();
    cluster.authority.save(dir).unwrap();
    let path = dir.join("tap.pem");
    for role in Role::ALL {
        let name = "Zürich tap, OU=keeper";
        Authority::load(dir).unwrap().issue(role, name).unwrap().save(&path).unwrap();
        let loaded = Credential::load(&path).unwrap();
        assert_eq!((loaded.role(), loaded.name()), (role, name));
        assert!(!format!("{loaded:?}").contains("KEY"));
    }
    for path in [path, dir.join(Authority::FILE_NAME)] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o777, 0o600);
    }
    for name in ["", "two\nlines", &"x".repeat(65)] {
        assert!(matches!(cluster.authority.issue(Role::Reader, name), Err(Error::Name(_))));
    }
}

#[test]
fn version_one_files_still_work() {
    let authority = Authority::load(Path::new(SAMPLES)).unwrap();
    let old = Credential::load(&Path::new(SAMPLES).join("reader.pem")).unwrap();
    assert_eq!((old.role(), old.name()), (Role::Reader, "sample"));

    let cluster = Cluster { authority, ..Cluster::new() };
    issue_at(&cluster, Role::Reader, SystemTime::now());
    let trusted = |path: &Path| {
        fs::read_to_string(path).unwrap().rsplit("BEGIN CERTIFICATE").next().unwrap().to_owned()
    };
    let sample = Path::new(SAMPLES).join("reader.pem");
    assert_eq!(trusted(&cluster.credential(Role::Reader)), trusted(&sample));
    let (keeper, reader) = (cluster.keeper(), cluster.client(Role::Reader));
    reader.send_to(&keeper, "hello");
    assert_eq!(keeper.frame().1, Role::Reader);
}

#[test]
fn clocks_may_each_be_a_year_out_in_opposite_directions() {
    for clock in [SystemTime::now() - 2 * YEAR, SystemTime::now() + 2 * YEAR] {
        let cluster = Cluster::new();
        issue_at(&cluster, Role::Keeper, clock);
        issue_at(&cluster, Role::Worker, clock);
        let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
        worker.send_to(&keeper, "hello");
        assert_eq!(keeper.frame().2, "hello");
    }
}

#[test]
fn expired_credentials_are_refused_until_renewed_in_place() {
    let cluster = Cluster::new();
    let long_ago = SystemTime::now() - 6 * YEAR;
    issue_at(&cluster, Role::Keeper, long_ago);
    issue_at(&cluster, Role::Worker, long_ago);
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    for role in [Role::Keeper, Role::Worker] {
        let dialed = worker.send_to(&keeper, "refused");
        assert!(worker.closed(dialed).to_lowercase().contains("expired"));
        let old = Credential::load(&cluster.credential(role)).unwrap();
        assert!(old.expires() < SystemTime::now());
        issue_at(&cluster, role, SystemTime::now());
    }
    worker.send_to(&keeper, "renewed");
    assert_eq!(keeper.frame().2, "renewed");
}

#[test]
fn a_damaged_replacement_leaves_the_old_credential_in_use() {
    let cluster = Cluster::new();
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    fs::write(cluster.credential(Role::Keeper), "seine credential 1\n-----BEGIN").unwrap();
    fs::remove_file(cluster.credential(Role::Worker)).unwrap();
    worker.send_to(&keeper, "hello");
    assert_eq!(keeper.frame().2, "hello");
}

#[test]
fn a_replacement_of_another_role_leaves_the_old_credential_in_use() {
    let cluster = Cluster::new();
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    let reader = cluster.authority.issue(Role::Reader, "test").unwrap();
    for role in [Role::Keeper, Role::Worker] {
        reader.save(&cluster.credential(role)).unwrap();
    }
    worker.send_to(&keeper, "hello");
    assert_eq!(keeper.frame().1, Role::Worker);
}

#[test]
fn a_replacement_that_its_authority_has_not_signed_leaves_the_old_credential_in_use() {
    let (cluster, other) = (Cluster::new(), Cluster::new());
    let (keeper, worker) = (cluster.keeper(), cluster.client(Role::Worker));
    let [own, foreign] =
        [&cluster, &other].map(|of| fs::read_to_string(of.credential(Role::Keeper)).unwrap());
    let authority_at = |file: &str| file.rfind("-----BEGIN").unwrap();
    let unsigned = [&foreign[..authority_at(&foreign)], &own[authority_at(&own)..]].concat();
    fs::write(cluster.credential(Role::Keeper), unsigned).unwrap();
    worker.send_to(&keeper, "hello");
    assert_eq!(keeper.frame().2, "hello");
}

#[test]
fn a_process_starts_further_endpoints_though_its_credential_has_been_damaged() {
    let cluster = Cluster::new();
    let keeper = cluster.keeper();
    drop(cluster.client(Role::Reader));
    fs::write(cluster.credential(Role::Reader), "seine credential 1\n-----BEGIN").unwrap();
    let reader = cluster.client(Role::Reader);
    reader.send_to(&keeper, "hello");
    assert_eq!(keeper.frame().2, "hello");
}

#[test]
fn a_running_keeper_can_move_to_a_new_authority() {
    let (old, new) = (Cluster::new(), Cluster::new());
    let read = |cluster: &Cluster| fs::read_to_string(cluster.credential(Role::Keeper)).unwrap();
    let (old_file, new_file) = (read(&old), read(&new));
    let keeper = old.keeper();

    let old_authority = &old_file[old_file.rfind("-----BEGIN").unwrap()..];
    fs::write(old.credential(Role::Keeper), new_file.clone() + old_authority).unwrap();
    let new_authority = &new_file[new_file.rfind("-----BEGIN").unwrap()..];
    let worker_file = fs::read_to_string(old.credential(Role::Worker)).unwrap();
    fs::write(old.credential(Role::Worker), worker_file + new_authority).unwrap();
    for worker in [old.client(Role::Worker), new.client(Role::Worker)] {
        worker.send_to(&keeper, "both are trusted");
        assert_eq!(keeper.frame().2, "both are trusted");
        drop(worker);
        keeper.next();
    }

    fs::write(old.credential(Role::Keeper), new_file).unwrap();
    let outdated = old.client(Role::Worker);
    assert!(outdated.closed(outdated.send_to(&keeper, "refused")).contains("UnknownCA"));
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_damaged_file_is_an_error_or_gains_no_role(at: prop::sample::Index, byte in b'+'..=b'z') {
        let mut text = fs::read(Path::new(SAMPLES).join("reader.pem")).unwrap();
        *at.get_mut(&mut text) = byte;
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, text).unwrap();
        match Credential::load(file.path()) {
            Ok(credential) => prop_assert_eq!(credential.role(), Role::Reader),
            Err(error) => prop_assert!(error.to_string().contains("not a usable credential")),
        }
    }
}
