//! A folder or a bucket, behind a few blocking calls.

use std::ops::Range;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, SystemTime};
use std::{fmt, fs, io};

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tokio::runtime::Runtime;

use crate::Error;

/// Each names a source of credentials. With none of them, the client would ask an address that
/// the operator has never named.
const CREDENTIALS: [Key; 5] = [
    Key::AccessKeyId,
    Key::WebIdentityTokenFile,
    Key::ContainerCredentialsRelativeUri,
    Key::ContainerCredentialsFullUri,
    Key::MetadataEndpoint,
];
/// Callers try again anyway, and meanwhile can say what is wrong.
const RETRIES: usize = 3;
/// The client gives a whole request so long, which is too short for a large body on a slow link.
const USUAL_PATIENCE: Duration = Duration::from_secs(30);
const LARGE_BYTES: u64 = 64 << 10;
/// A large body gets a second for so many bytes, and twice that after each that ran out of time.
const SLOW_BYTES_PER_SECOND: u64 = 64 << 10;
const MOST_DOUBLINGS: u32 = 6;

/// Where an archive is.
#[derive(Clone, PartialEq, Eq)]
pub enum Place {
    Folder(PathBuf),
    Bucket {
        name: String,
        prefix: String,
        /// As the `AWS_…` variables of an environment.
        settings: Vec<(String, String)>,
    },
}

impl FromStr for Place {
    type Err = &'static str;

    /// A bucket takes its settings from this process's environment.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let advice = "give a folder, or s3://BUCKET/PREFIX";
        let Some((scheme, rest)) = text.split_once("://") else {
            return if text.is_empty() { Err(advice) } else { Ok(Self::Folder(text.into())) };
        };
        let (name, prefix) = rest.split_once('/').unwrap_or((rest, ""));
        let is_in_name = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
        if scheme != "s3" || name.is_empty() || !name.chars().all(is_in_name) {
            return Err(advice);
        }
        let variables = std::env::vars_os()
            .filter_map(|(name, value)| name.into_string().ok().zip(value.into_string().ok()));
        let settings = variables.filter(|(name, _)| name.starts_with("AWS_")).collect();
        Ok(Self::Bucket { name: name.into(), prefix: prefix.trim_matches('/').into(), settings })
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(path) => path.display().fmt(f),
            Self::Bucket { name, prefix, .. } if prefix.is_empty() => write!(f, "s3://{name}"),
            Self::Bucket { name, prefix, .. } => write!(f, "s3://{name}/{prefix}"),
        }
    }
}

/// Leaves the secrets out.
impl fmt::Debug for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

#[derive(Clone)]
pub(crate) struct Objects {
    pub place: Place,
    store: Store,
    /// A folder's calls run on the caller's thread.
    remote: Option<Arc<Remote>>,
    /// It runs before and after each call, and may fail it.
    #[cfg(test)]
    pub fault: Option<Arc<crate::tests::Fault>>,
}

struct Remote {
    runtime: Runtime,
    /// The same bucket, with no limit on a request's time.
    patient: Store,
    doublings: AtomicU32,
}

impl Objects {
    pub fn open(place: &Place) -> Result<Self, Error> {
        let opened = match place {
            Place::Folder(path) => open_folder(path).map(|store| (store, None)),
            Place::Bucket { name, prefix, settings } => open_bucket(name, prefix, settings),
        };
        let (store, remote) = opened.map_err(|why| Error::storage(place.to_string(), &*why))?;
        Ok(Self {
            place: place.clone(),
            store,
            remote,
            #[cfg(test)]
            fault: None,
        })
    }

    pub fn is_remote(&self) -> bool {
        self.remote.is_some()
    }

    /// As a person would look for it.
    pub fn shown(&self, key: &str) -> String {
        format!("{}/{key}", self.place)
    }

    fn call<T>(
        &self,
        key: &str,
        call: impl AsyncFnOnce(&Path) -> object_store::Result<T>,
    ) -> Result<T, Error> {
        let path = Path::from(key);
        #[cfg(test)]
        self.fault.iter().try_for_each(|fault| fault())?;
        let done = match &self.remote {
            Some(remote) => remote.runtime.block_on(call(&path)),
            None => futures_executor::block_on(call(&path)),
        };
        #[cfg(test)]
        self.fault.iter().try_for_each(|fault| fault())?;
        done.map_err(|error| match error {
            object_store::Error::NotFound { .. } => Error::Missing(self.shown(key)),
            error => Error::storage(self.shown(key), &error),
        })
    }

    /// A call that moves so many bytes.
    fn transfer<T>(
        &self,
        key: &str,
        bytes: u64,
        call: impl AsyncFnOnce(&Store, &Path) -> object_store::Result<T>,
    ) -> Result<T, Error> {
        let Some(remote) = self.remote.as_ref().filter(|_| bytes >= LARGE_BYTES) else {
            return self.call(key, async |path| call(&self.store, path).await);
        };
        let doublings = remote.doublings.load(Ordering::Relaxed);
        let patience =
            USUAL_PATIENCE + Duration::from_secs((bytes << doublings) / SLOW_BYTES_PER_SECOND);
        let timed = async |path: &Path| {
            tokio::time::timeout(patience, call(&remote.patient, path)).await.ok().transpose()
        };
        self.call(key, timed)?.ok_or_else(|| {
            remote.doublings.store(MOST_DOUBLINGS.min(doublings + 1), Ordering::Relaxed);
            self.failure(key, format!("{bytes} bytes took over {} s", patience.as_secs()))
        })
    }

    pub fn failure(&self, key: &str, why: impl Into<String>) -> Error {
        Error::Storage { file: self.shown(key), why: why.into() }
    }

    pub fn get(&self, key: &str) -> Result<Bytes, Error> {
        self.call(key, async |path| self.store.get(path).await?.bytes().await)
    }

    pub fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, Error> {
        let bytes = range.end - range.start;
        self.transfer(key, bytes, async |store, path| store.get_range(path, range).await)
    }

    /// It is whole and durable or not there at all. False does not prove that the key is taken: a bucket
    /// answers the same if the request meets another, and that one may fail or land later.
    pub fn create(&self, key: &str, bytes: Bytes) -> Result<bool, Error> {
        self.transfer(key, bytes.len() as u64, async |store, path| {
            match store.put_opts(path, bytes.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                put => put.map(|_| true),
            }
        })
    }

    /// For a key that nobody writes other bytes to. It has been seen there when this returns.
    pub fn put(&self, key: &str, bytes: Bytes) -> Result<(), Error> {
        let size = bytes.len() as u64;
        self.transfer(key, size, async |store, path| store.put(path, bytes.into()).await)?;
        self.check_arrival(key, size)
    }

    fn check_arrival(&self, key: &str, size: u64) -> Result<(), Error> {
        match self.size(key)? == Some(size) {
            true => Ok(()),
            false => Err(self.failure(key, "its write was confirmed, but it is not there")),
        }
    }

    /// Does nothing if `from` is gone, as after an earlier call. It goes only once `to` has been seen.
    pub fn rename(&self, from: &str, to: &str) -> Result<(), Error> {
        let Some(size) = self.size(from)? else { return self.check_moved(from, to) };
        let renamed = match self.is_remote() {
            // A copy can fail after its "200 OK", which the client notices only for some causes.
            true => self
                .call(from, async |from| self.store.copy(from, &to.into()).await)
                .and_then(|()| self.check_arrival(to, size))
                .and_then(|()| self.delete(from)),
            false => self.call(from, async |from| self.store.rename(from, &to.into()).await),
        };
        match renamed {
            // Another archiver was quicker.
            Err(_) if self.size(from)?.is_none() => self.check_moved(from, to),
            renamed => renamed,
        }
    }

    /// One "not found" is no proof, since the caller may go on to delete `from`. Both are gone after a merge.
    fn check_moved(&self, from: &str, to: &str) -> Result<(), Error> {
        let folder = from.rsplit_once('/').map_or("", |(folder, _)| folder);
        match self.size(to)?.is_none() && self.list(folder, "")?.iter().any(|it| it.0 == from) {
            true => Err(self.failure(from, "it is listed, but is not found")),
            false => Ok(()),
        }
    }

    fn size(&self, key: &str) -> Result<Option<u64>, Error> {
        match self.call(key, async |path| self.store.head(path).await) {
            Err(Error::Missing(_)) => Ok(None),
            found => found.map(|it| Some(it.size)),
        }
    }

    /// Bars other users from a folder, whatever the mode of the one that it lies in. An owner who has barred
    /// them already may have let a group in on purpose.
    pub fn make_private(&self, folder: &str) -> Result<(), Error> {
        let Place::Folder(root) = &self.place else { return Ok(()) };
        let path = root.join(folder);
        let bar = || {
            seine_files::make_private(&path)?.into_iter().try_for_each(seine_files::sync_name)?;
            match fs::metadata(&path)?.permissions().mode() & 0o007 {
                0 => Ok(()),
                _ => fs::set_permissions(&path, fs::Permissions::from_mode(0o700)),
            }
        };
        bar().map_err(|why: io::Error| Error::storage(self.shown(folder), &why))
    }

    pub fn delete(&self, key: &str) -> Result<(), Error> {
        match self.call(key, async |path| self.store.delete(path).await) {
            Err(Error::Missing(_)) => Ok(()),
            deleted => deleted,
        }
    }

    /// The keys in a folder that sort after `after`, in order, each with its size.
    pub fn list(&self, folder: &str, after: &str) -> Result<Vec<(String, u64)>, Error> {
        let found: Vec<_> = self.call(folder, async |path| match after {
            "" => self.store.list(Some(path)).try_collect().await,
            _ => self.store.list_with_offset(Some(path), &after.into()).try_collect().await,
        })?;
        let mut found = Vec::from_iter(found.into_iter().map(|it| (it.location.into(), it.size)));
        found.sort_unstable();
        Ok(found)
    }

    /// Those in a folder that are empty and sort before `before`. The store could remove each as it
    /// empties, but would then take one away under another writer's hands.
    pub fn remove_empty_folders(&self, folder: &str, before: &str) {
        let Place::Folder(root) = &self.place else { return };
        for entry in fs::read_dir(root.join(folder)).into_iter().flatten().flatten() {
            if *entry.file_name() < *std::ffi::OsStr::new(before) {
                _ = fs::remove_dir(entry.path());
            }
        }
    }

    /// Removes what crashes in [`Self::create`] have left in a folder, which no listing shows. To
    /// remove a live writer's only makes its call fail.
    pub fn remove_unfinished(&self, folder: &str, older_than: Duration) {
        let Place::Folder(root) = &self.place else { return };
        for entry in fs::read_dir(root.join(folder)).into_iter().flatten().flatten() {
            let changed = entry.metadata().and_then(|it| it.modified());
            let is_old = changed.is_ok_and(|at| at + older_than < SystemTime::now());
            if is_old && entry.file_name().to_string_lossy().contains('#') {
                _ = fs::remove_file(entry.path());
            }
        }
    }
}

type Store = Arc<dyn ObjectStore>;
type Cause = Box<dyn std::error::Error>;

fn open_folder(path: &std::path::Path) -> Result<Store, Cause> {
    seine_files::make_private(path)?.into_iter().try_for_each(seine_files::sync_name)?;
    let store = LocalFileSystem::new_with_prefix(path)?;
    Ok(Arc::new(store.with_fsync(true)))
}

fn open_bucket(
    name: &str,
    prefix: &str,
    settings: &[(String, String)],
) -> Result<(Store, Option<Arc<Remote>>), Cause> {
    let mut builder = AmazonS3Builder::new();
    for (name, value) in settings.iter().filter(|(_, value)| !value.is_empty()) {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }
    let has = |key| builder.get_config_value(key).is_some();
    // The client passes over a source that lacks its other half.
    let is_whole = |key: &Key| match key {
        Key::WebIdentityTokenFile => has(&Key::RoleArn),
        Key::ContainerCredentialsFullUri => has(&Key::ContainerAuthorizationTokenFile),
        _ => true,
    };
    if !CREDENTIALS.iter().any(|key| has(key) && is_whole(key)) {
        let advice = "it needs credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY";
        return Err(io::Error::other(advice).into());
    }
    let endpoints = [Key::S3Endpoint, Key::Endpoint].map(|key| builder.get_config_value(&key));
    let is_plain = endpoints.iter().flatten().any(|endpoint| endpoint.starts_with("http://"));
    #[allow(deprecated, reason = "ring has no post-quantum key exchange; docs/security.md says so")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let retry = RetryConfig { max_retries: RETRIES, ..RetryConfig::default() };
    let builder = builder.with_bucket_name(name).with_allow_http(is_plain).with_retry(retry);
    let patient = builder.clone().with_config(Key::Client(ClientConfigKey::Timeout), "1year");
    let open = |builder: AmazonS3Builder| -> Result<Store, Cause> {
        Ok(Arc::new(PrefixStore::new(builder.build()?, Path::parse(prefix)?)))
    };
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).thread_name("bucket").enable_all().build()?;
    let remote = Remote { runtime, patient: open(patient)?, doublings: 0.into() };
    Ok((open(builder)?, Some(Arc::new(remote))))
}
