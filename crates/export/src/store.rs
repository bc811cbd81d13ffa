//! A directory or an S3-compatible bucket.

use std::{
    fs::{self, DirBuilder, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use object_store::{
    ClientOptions, ObjectStoreExt, PutMode, PutPayload, RetryConfig, UpdateVersion,
    aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    local::LocalFileSystem,
    prefix::PrefixStore,
};
use parking_lot::Mutex;
use quorumpay_http::{ServerUrl, UrlError};
use quorumpay_service::{read_file, resolve_path};
use quorumpay_storage::OsDisk;
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;

use crate::volume::{DataLayout, VolumeBinding};

/// In the syntax of `NO_PROXY`.
const LOOPBACK_HOSTS: &str = "localhost,127.0.0.0/8,::1,::ffff:127.0.0.0/104";
/// The largest object takes this long at 2 Mbit/s.
const REQUEST_TIMEOUT: Duration = Duration::from_mins(5);
/// Callers retry without limit, and report each failure. So the client's own retries stay short.
const MAX_RETRY_COUNT: usize = 2;
const MAX_SECRET_BYTES: usize = 4096;
/// Query engines ignore a name that starts with an underscore.
const STAGING_NAME: &str = "_staging";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// A directory, or `s3://BUCKET/PREFIX`.
    pub location: String,
    /// The URL of an S3-compatible server: that of Amazon S3.
    pub endpoint: Option<String>,
    /// Permits an `http://` endpoint outside loopback: false.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allow_plaintext: bool,
    /// The bucket's region: `us-east-1`.
    pub region: Option<String>,
    pub access_key_id: Option<String>,
    pub secret_access_key_file: Option<PathBuf>,
    /// Whether credentials come from the `AWS_*` variables, or else from the instance's role: false.
    #[serde(default)]
    pub use_environment_credentials: bool,
}

impl StoreConfig {
    /// Resolves the paths against the directory of the configuration file `config_path`.
    #[must_use]
    pub fn resolve_paths(mut self, config_path: &Path) -> Self {
        if !self.location.contains("://") {
            self.location = resolve_path(config_path, self.location.as_ref()).display().to_string();
        }
        let file = self.secret_access_key_file.map(|file| resolve_path(config_path, &file));
        Self { secret_access_key_file: file, ..self }
    }

    /// Returns `location`, unless it is a bucket.
    pub(crate) fn get_directory(&self) -> Option<PathBuf> {
        (!self.location.contains("://")).then(|| self.location.as_str().into())
    }

    fn build_s3_client(&self, bucket: &str) -> Result<impl object_store::ObjectStore> {
        let credentials = (&self.access_key_id, &self.secret_access_key_file);
        let mut builder = match (credentials, self.use_environment_credentials) {
            ((None, None), true) => AmazonS3Builder::from_env(),
            ((Some(key_id), Some(path)), false) => {
                let secret = read_file(path, MAX_SECRET_BYTES).with_context(|| {
                    format!("cannot read `secret_access_key_file` {}", path.display())
                })?;
                let secret = str::from_utf8(&secret).context("`secret_access_key_file`")?.trim();
                AmazonS3Builder::new().with_access_key_id(key_id).with_secret_access_key(secret)
            }
            _ => bail!(
                "expected either `access_key_id` and `secret_access_key_file`, or \
                 `use_environment_credentials = true`"
            ),
        };
        let mut options = ClientOptions::new().with_allow_http(true).with_timeout(REQUEST_TIMEOUT);
        if let Some(endpoint) = &self.endpoint {
            match ServerUrl::parse(endpoint, self.allow_plaintext) {
                // Only an explicit proxy disables that of the environment, so this one excludes loopback.
                Ok(url) if url.is_loopback() => {
                    options = options.with_proxy_url(endpoint).with_proxy_excludes(LOOPBACK_HOSTS)
                }
                Ok(_) => {}
                Err(UrlError::Plaintext) => bail!(
                    "`endpoint` is plain HTTP outside loopback, which exposes every payment; use \
                     https://, or set `allow_plaintext = true` beside it"
                ),
                Err(error) => bail!("`endpoint`: {error}"),
            }
            // This key has precedence over `Endpoint`, and the environment may have set either.
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        } else if let Some(endpoint) = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
            .iter()
            .find_map(|key| builder.get_config_value(key))
        {
            bail!(
                "an `AWS_ENDPOINT*` variable names {endpoint:?}; set `endpoint`, or unset the variable"
            );
        }
        if let Some(region) = &self.region {
            builder = builder.with_region(region);
        }
        Ok(builder
            .with_bucket_name(bucket)
            .with_client_options(options)
            // A bucket with Object Lock refuses an upload without a checksum.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() })
            .build()?)
    }
}

/// Named objects. Each write is atomic, and durable when it returns.
#[derive(Clone)]
pub struct ObjectStore {
    objects: Arc<dyn object_store::ObjectStore>,
    location: Arc<str>,
    /// Only the writer of a directory has one.
    volume: Option<Arc<Mutex<VolumeBinding>>>,
}

impl ObjectStore {
    /// Opens the store for a writer. A new directory is private to its owner and group, and its parent
    /// must exist, so that an unmounted volume is noticed.
    pub fn open_or_create(config: &StoreConfig, layout: DataLayout) -> Result<Self> {
        let location = &config.location;
        if !location.contains("://") {
            if !Path::new(location).exists() {
                let result = DirBuilder::new().mode(0o750).create(location);
                result.with_context(|| format!("cannot create the directory {location}"))?;
            }
            // This makes the directory's name durable.
            OsDisk::open(location)?;
        }
        let store = Self::open(config)?;
        let volume = store.get_directory().map(|location| {
            let mut volume = VolumeBinding::new(location, layout);
            // A full disk must not fail the start. `bind_volume` repeats this, and reports the error.
            volume.bind_directory().ok();
            Arc::new(Mutex::new(volume))
        });
        Ok(Self { volume, ..store })
    }

    /// Opens an existing directory, or prepares the client of a bucket without sending a request.
    pub fn open(config: &StoreConfig) -> Result<Self> {
        let location = config.location.trim_end_matches('/');
        let objects: Arc<dyn object_store::ObjectStore> = match location.split_once("://") {
            None => Arc::new(LocalFileSystem::new_with_prefix(location)?.with_fsync(true)),
            Some(("s3", path)) => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                Arc::new(PrefixStore::new(config.build_s3_client(bucket)?, prefix))
            }
            Some(_) => {
                bail!("`location` is {location:?}, expected a directory or s3://BUCKET/PREFIX")
            }
        };
        Ok(Self { objects, location: location.into(), volume: None })
    }

    pub fn get_location(&self) -> &str {
        &self.location
    }

    /// Must precede each search for the writer's position. Later writes fail in any other directory.
    pub async fn bind_volume(&self) -> Result<()> {
        self.access_volume(VolumeBinding::bind_directory).await
    }

    /// Fails if the data that was just written may be in another directory than the bound one.
    async fn confirm_data(&self) -> Result<()> {
        self.access_volume(|volume| volume.check_markers().map(|()| volume.has_data = true)).await
    }

    /// Fails if the store is another directory than the bound one or its copy.
    pub(crate) async fn check_volume(&self) -> Result<()> {
        self.access_volume(VolumeBinding::check_markers).await
    }

    async fn access_volume(&self, operation: fn(&mut VolumeBinding) -> Result<()>) -> Result<()> {
        let Some(volume) = self.volume.clone() else { return Ok(()) };
        spawn_blocking(move || operation(&mut volume.lock())).await?
    }

    /// Fails if the object `name` does not exist or is empty.
    pub(crate) async fn check_object(&self, name: &str) -> Result<()> {
        ensure!(
            !self.read_prefix(name, 1).await?.is_empty(),
            "{}/{name} no longer exists; mount its volume, or use a current copy of the store",
            self.location
        );
        Ok(())
    }

    /// Creates or replaces the object `name`.
    pub async fn write_object(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        self.put_object(name, bytes.into(), PutMode::Overwrite).await
    }

    /// Replaces the object `name` if it has `revision`, so that a bucket cannot apply this write after a later one.
    pub(crate) async fn replace_object(
        &self,
        name: &str,
        bytes: Vec<u8>,
        revision: UpdateVersion,
    ) -> Result<()> {
        // No write to a directory outlasts its process.
        let mode = self.get_directory().map_or(PutMode::Update(revision), |_| PutMode::Overwrite);
        self.put_object(name, bytes.into(), mode).await
    }

    /// Like [`Self::write_object`], but no temporary file appears beside `name`. Calls must not overlap.
    pub async fn publish_object(&self, name: &str, bytes: Vec<u8>) -> Result<()> {
        if self.get_directory().is_none() {
            return self.write_object(name, bytes).await;
        }
        self.write_object(STAGING_NAME, bytes).await?;
        let result = self.objects.rename(&STAGING_NAME.into(), &name.into()).await;
        result.with_context(|| self.describe_failure("write", name))?;
        self.confirm_data().await
    }

    /// Removes the files `NAME#NUMBER` that interrupted writes have left in `directory`.
    pub async fn remove_staged_files(&self, directory: &str) -> Result<()> {
        let path = self.get_directory().map(|root| root.join(directory));
        let Some(path) = path.filter(|path| path.is_dir()) else { return Ok(()) };
        let remove_files = move || {
            for entry in fs::read_dir(path)? {
                let path = entry?.path();
                let suffix = path.file_name().and_then(|name| name.to_str()?.rsplit_once('#'));
                if suffix.is_some_and(|(_, number)| number.parse::<u64>().is_ok()) {
                    fs::remove_file(path)?;
                }
            }
            io::Result::Ok(())
        };
        spawn_blocking(remove_files)
            .await?
            .with_context(|| self.describe_failure("clean", directory))
    }

    /// Makes the object `name` durable, which it is not if a kill has interrupted its write.
    pub(crate) async fn sync_object(&self, name: &str) -> Result<()> {
        let Some(directory) = self.get_directory() else { return Ok(()) };
        let paths =
            Vec::from_iter(Path::new(name).ancestors().skip(1).map(|path| directory.join(path)));
        let sync = move || paths.iter().try_for_each(|path| File::open(path)?.sync_all());
        spawn_blocking(sync).await?.with_context(|| self.describe_failure("sync", name))
    }

    fn get_directory(&self) -> Option<PathBuf> {
        (!self.location.contains("://")).then(|| self.get_location().into())
    }

    /// Creates the object `name` from consecutive `parts`, and fails if it exists.
    pub async fn create_object(&self, name: &str, parts: Vec<Vec<u8>>) -> Result<()> {
        self.put_object(name, parts.into_iter().map(Bytes::from).collect(), PutMode::Create)
            .await?;
        // The library syncs no directory that an interrupted write has created.
        self.sync_object(name).await?;
        self.confirm_data().await
    }

    async fn put_object(&self, name: &str, payload: PutPayload, mode: PutMode) -> Result<()> {
        // The library would create the directory again, on whatever volume is there now.
        self.check_volume().await?;
        let result = self.objects.put_opts(&name.into(), payload, mode.into()).await;
        result.map(drop).with_context(|| self.describe_failure("write", name))
    }

    /// Returns the object `name`, or `None` if it does not exist.
    pub async fn read_object(&self, name: &str) -> Result<Option<Bytes>> {
        Ok(self.read_revision(name).await?.map(|(bytes, _)| bytes))
    }

    /// Like [`Self::read_object`], with the revision for [`Self::replace_object`].
    pub(crate) async fn read_revision(&self, name: &str) -> Result<Option<(Bytes, UpdateVersion)>> {
        let read = async {
            let object = self.objects.get(&name.into()).await?;
            let revision = UpdateVersion { e_tag: object.meta.e_tag.clone(), version: None };
            Ok((object.bytes().await?, revision))
        };
        match read.await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            result => result.map(Some).with_context(|| self.describe_failure("read", name)),
        }
    }

    /// Returns up to `length` bytes from the start of the object `name`, and none if it does not exist.
    pub(crate) async fn read_prefix(&self, name: &str, length: u64) -> Result<Bytes> {
        let path = name.into();
        match self.objects.get_range(&path, 0..length).await {
            Ok(bytes) => Ok(bytes),
            Err(object_store::Error::NotFound { .. }) => Ok(Bytes::new()),
            // No range of an empty object is valid.
            Err(_) if self.objects.head(&path).await.is_ok_and(|object| object.size == 0) => {
                Ok(Bytes::new())
            }
            Err(error) => Err(error).context(self.describe_failure("read", name)),
        }
    }

    /// Returns the names of the objects and subdirectories of `directory`.
    pub async fn list_names(&self, directory: &str) -> Result<Vec<String>> {
        let list = self.objects.list_with_delimiter(Some(&directory.into())).await;
        let list = list.with_context(|| self.describe_failure("list", directory))?;
        let paths = list.objects.iter().map(|object| &object.location).chain(&list.common_prefixes);
        Ok(paths.filter_map(|path| path.filename().map(String::from)).collect())
    }

    /// Returns the sorted numbers that name the objects and subdirectories of `directory`.
    pub(crate) async fn list_numbers(&self, directory: &str) -> Result<Vec<u64>> {
        let names = self.list_names(directory).await?;
        let mut numbers: Vec<_> = names.iter().filter_map(|name| name.parse().ok()).collect();
        numbers.sort_unstable();
        Ok(numbers)
    }

    fn describe_failure(&self, operation: &str, name: &str) -> String {
        format!("cannot {operation} {}/{name}", self.location)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_endpoint_outside_loopback_needs_allow_plaintext() {
        let secret_file = tempfile::NamedTempFile::new().unwrap();
        let config = StoreConfig {
            endpoint: Some("http://0.0.0.0:0".into()),
            access_key_id: Some("dummy".into()),
            secret_access_key_file: Some(secret_file.path().into()),
            ..StoreConfig::default()
        };
        let message = config.build_s3_client("bucket").err().unwrap().to_string();
        assert!(message.contains("`allow_plaintext = true`"), "{message}");
        StoreConfig { allow_plaintext: true, ..config }.build_s3_client("bucket").unwrap();
    }
}
