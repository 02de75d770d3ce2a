//! A folder or a bucket, behind a few blocking calls.

use std::ops::Range;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fmt, fs, io};

use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey as Key};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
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
    /// A folder needs none: its calls run on the caller's thread.
    runtime: Option<Arc<Runtime>>,
    /// It runs before and after each call, and may fail it.
    #[cfg(test)]
    pub fault: Option<Arc<crate::tests::Fault>>,
}

impl Objects {
    pub fn open(place: &Place) -> Result<Self, Error> {
        let opened = match place {
            Place::Folder(path) => open_folder(path).map(|store| (store, None)),
            Place::Bucket { name, prefix, settings } => open_bucket(name, prefix, settings),
        };
        let (store, runtime) = opened.map_err(|why| Error::storage(place.to_string(), &*why))?;
        Ok(Self {
            place: place.clone(),
            store,
            runtime,
            #[cfg(test)]
            fault: None,
        })
    }

    pub fn is_remote(&self) -> bool {
        self.runtime.is_some()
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
        let done = match &self.runtime {
            Some(runtime) => runtime.block_on(call(&path)),
            None => futures_executor::block_on(call(&path)),
        };
        #[cfg(test)]
        self.fault.iter().try_for_each(|fault| fault())?;
        done.map_err(|error| match error {
            object_store::Error::NotFound { .. } => Error::Missing(self.shown(key)),
            error => Error::storage(self.shown(key), &error),
        })
    }

    pub fn get(&self, key: &str) -> Result<Bytes, Error> {
        self.call(key, async |path| self.store.get(path).await?.bytes().await)
    }

    pub fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, Error> {
        self.call(key, async |path| self.store.get_range(path, range).await)
    }

    /// It is whole and durable or not there at all. Returns false if the key was taken.
    pub fn create(&self, key: &str, bytes: Bytes) -> Result<bool, Error> {
        self.call(key, async |path| {
            match self.store.put_opts(path, bytes.into(), PutMode::Create.into()).await {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                put => put.map(|_| true),
            }
        })
    }

    /// Does nothing if `from` is gone, as after an earlier call.
    pub fn rename(&self, from: &str, to: &str) -> Result<(), Error> {
        let renamed = self.call(from, async |from| self.store.rename(from, &to.into()).await);
        match renamed {
            // Not every server answers a copy of a missing object with "not found".
            Err(_) if !self.exists(from)? => Ok(()),
            renamed => renamed,
        }
    }

    fn exists(&self, key: &str) -> Result<bool, Error> {
        match self.call(key, async |path| self.store.head(path).await) {
            Err(Error::Missing(_)) => Ok(false),
            found => found.map(|_| true),
        }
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
) -> Result<(Store, Option<Arc<Runtime>>), Cause> {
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
    let store =
        builder.with_bucket_name(name).with_allow_http(is_plain).with_retry(retry).build()?;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    let runtime = runtime.worker_threads(2).thread_name("bucket").enable_all().build()?;
    Ok((Arc::new(PrefixStore::new(store, Path::parse(prefix)?)), Some(Arc::new(runtime))))
}
