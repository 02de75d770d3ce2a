use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::SystemTime;

use seine_encryption::{Error, FileCipher, Header, Key, Keyring};

fn keyring() -> Keyring {
    Key::derive(b"root", "keeper k1").into()
}

fn encrypted(cipher: &FileCipher, position: u64) -> Vec<u8> {
    let mut record = [&b"hunter2"[..], &[0; FileCipher::OVERHEAD]].concat();
    cipher.encrypt(position, &mut record);
    record
}

#[test]
fn a_record_decrypts_only_in_its_own_file_and_place() {
    let cipher = keyring().create_file("one");
    let decrypts = |cipher: &FileCipher, position, mut record: Vec<u8>| {
        cipher.decrypt(position, &mut record).is_some_and(|text| text == b"hunter2")
    };
    let reopened = |name| keyring().open_file(name, cipher.header()).unwrap();
    assert!(decrypts(&reopened("one"), 7, encrypted(&cipher, 7)));
    assert!(!decrypts(&reopened("one"), 8, encrypted(&cipher, 7)));
    assert!(!decrypts(&reopened("two"), 7, encrypted(&cipher, 7)));
    assert!(!decrypts(&keyring().create_file("one"), 7, encrypted(&cipher, 7)));
}

#[test]
fn a_place_that_is_written_again_after_a_crash_gets_another_key_stream() {
    let first_run = keyring().create_file("log");
    let second_run = keyring().open_file("log", first_run.header()).unwrap();
    assert_ne!(encrypted(&first_run, 0)[..7], encrypted(&second_run, 0)[..7]);
}

#[test]
fn any_flipped_bit_or_cut_is_damage_and_never_a_missing_key() {
    let file = keyring().encrypt_file("map", b"hunter2");
    assert_eq!(keyring().decrypt_file("map", &file).unwrap().unwrap(), b"hunter2");
    for bit in 0..file.len() * 8 {
        let mut flipped = file.clone();
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(keyring().decrypt_file("map", &flipped).unwrap(), None);
        assert_eq!(keyring().decrypt_file("map", &file[..bit / 8]).unwrap(), None);
    }
}

#[test]
fn a_folder_gets_one_private_key_and_another_folder_names_it_as_missing() {
    let [dir, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let file = Keyring::load_or_create(dir.path()).unwrap().encrypt_file("map", b"text");
    let again = Keyring::load_or_create(dir.path()).unwrap();
    assert_eq!(again.decrypt_file("map", &file).unwrap().unwrap(), b"text");
    let [key] = &fs::read_dir(&dir).unwrap().map(Result::unwrap).collect::<Vec<_>>()[..] else {
        panic!("not one key")
    };
    assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);

    let missing = Keyring::check(other.path(), Header::parse(&file)).unwrap_err().to_string();
    assert!(missing.contains(key.file_name().to_str().unwrap()), "{missing}");
    assert_eq!(fs::read_dir(&other).unwrap().count(), 0);
    let wrong = Keyring::load_or_create(other.path()).unwrap();
    assert!(matches!(wrong.decrypt_file("map", &file), Err(Error::MissingKey { .. })));
}

#[test]
fn a_key_that_is_added_takes_over_and_the_old_one_still_decrypts() {
    let dir = tempfile::tempdir().unwrap();
    let (old, new) = (Key::generate(), Key::generate());
    old.save(dir.path()).unwrap();
    new.save(dir.path()).unwrap();
    // The old authority may grant once more.
    old.save(dir.path()).unwrap();
    // A restore or a copy may date the files in any order.
    let new_file = fs::File::open(dir.path().join(new.id().file_name())).unwrap();
    new_file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    let both = Keyring::load_or_create(dir.path()).unwrap();
    let before = Keyring::from(old).encrypt_file("map", b"text");
    assert!(both.decrypt_file("map", &before).unwrap().is_some());
    assert!(!both.is_newest(Header::parse(&before).unwrap()));
    assert!(Keyring::from(new).decrypt_file("map", &both.encrypt_file("map", b"text")).is_ok());
}

#[test]
fn a_damaged_key_is_an_error_and_is_not_replaced() {
    let (dir, key) = (tempfile::tempdir().unwrap(), Key::generate());
    let path = dir.path().join(key.id().file_name());
    for text in [String::new(), format!("seine storage key 1\n{}\n", "0".repeat(64))] {
        fs::write(&path, &text).unwrap();
        assert!(matches!(Keyring::load_or_create(dir.path()), Err(Error::DamagedKey(_))));
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
    }
}

/// The expected name is from Python's `hmac`. If it changes, `seine grant` gives no key again.
#[test]
fn a_derived_key_depends_on_the_root_and_the_holder_alone() {
    let id = Key::derive(b"root", "keeper k1").id();
    assert_eq!(id.file_name(), "storage-e629fc82b4bbe3db.key");
    assert_ne!(id, Key::derive(b"root", "keeper k2").id());
    assert_ne!(id, Key::derive(b"other", "keeper k1").id());
}
