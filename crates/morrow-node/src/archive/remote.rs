//! S3-compatible storage or a directory, through the `object_store` library.

use std::collections::BTreeMap;
use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{
    ClientConfigKey, Error, GetOptions, GetResultPayload, ObjectStore, ObjectStoreExt, RetryConfig,
};
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;
use url::Url;

use super::ArchiveUrl;
use super::mount_guard::MountGuard;
use crate::threads::ThreadClass;

/// The limit on the wait for an answer, and for each further part of it.
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// Ten years have 77,000 directories, which take 77 requests.
const LISTING_TIMEOUT: Duration = Duration::from_secs(60);
/// A write gets [`READ_TIMEOUT`], and the time for its bytes at this rate.
const MIN_WRITE_BYTES_PER_SECOND: u64 = 1 << 20;
/// How much longer a request may take on a slow link, which makes that rate 64 KiB/s. A read has at
/// most 8 MiB.
const MAX_TIMEOUT_FACTOR: u32 = 16;
/// The limit on idle connections, and on the threads that a hung file system can block.
const MAX_POOL_SIZE: usize = 16;

/// A blocking client. No call may come from an asynchronous task.
pub struct RemoteStore {
    client: Box<dyn ObjectStore>,
    prefix: Path,
    directory: Option<PathBuf>,
    mount_guard: Option<MountGuard>,
    /// Multiplies the time for the bytes of a write. It doubles with each write that times out, because
    /// the same object would otherwise fail for good on a slow link.
    write_timeout_factor: AtomicU32,
    runtime: &'static Runtime,
}

fn get_endpoint() -> Option<String> {
    let builder = AmazonS3Builder::from_env();
    [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
        .iter()
        .find_map(|key| builder.get_config_value(key))
}

fn create_s3_client(url: &Url) -> Result<AmazonS3> {
    let to_key = AmazonS3ConfigKey::Client;
    let mut builder = (AmazonS3Builder::from_env().with_url(url.as_str()))
        .with_retry(RetryConfig {
            max_retries: 2,
            ..RetryConfig::default()
        })
        // Each call has a shorter timeout of its own.
        .with_config(to_key(ClientConfigKey::Timeout), "1h")
        .with_config(
            to_key(ClientConfigKey::PoolMaxIdlePerHost),
            MAX_POOL_SIZE.to_string(),
        );
    if let Some(endpoint) = get_endpoint() {
        let endpoint = Url::parse(&endpoint).context("AWS_ENDPOINT_URL is not a URL")?;
        let host = endpoint.host_str().unwrap_or("").trim_matches(['[', ']']);
        if host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback()) {
            // `HTTP_PROXY` would get the blocks unencrypted. Only an explicit proxy turns it off.
            // Credential requests share these options, so that proxy must exclude every host.
            builder = (builder.with_allow_http(true))
                .with_proxy_url(endpoint.as_str())
                .with_proxy_excludes("*");
        }
        let allows_http = builder.get_config_value(&to_key(ClientConfigKey::AllowHttp));
        ensure!(
            endpoint.scheme() == "https" || allows_http.as_deref() != Some("false"),
            "AWS_ENDPOINT_URL is neither https nor loopback; set AWS_ALLOW_HTTP=true to send transfers unencrypted"
        );
    }
    Ok(builder.build()?)
}

impl RemoteStore {
    /// S3 takes its endpoint, region and credentials from the `AWS_*` variables. It sends no request.
    pub fn new(url: &ArchiveUrl) -> Result<Self> {
        let directory = url.to_directory();
        let client: Box<dyn ObjectStore> = match directory {
            Some(_) => Box::new(LocalFileSystem::new().with_fsync(true)),
            None => Box::new(
                create_s3_client(&url.0)
                    .with_context(|| format!("cannot use the archive {url}"))?,
            ),
        };
        let runtime = (Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(MAX_POOL_SIZE))
        .thread_name("archive-io")
        .on_thread_start(|| ThreadClass::Background.apply())
        .enable_all()
        .build()?;
        Ok(Self {
            client,
            prefix: Path::from_url_path(url.0.path())?,
            directory,
            mount_guard: None,
            write_timeout_factor: AtomicU32::new(1),
            runtime: Box::leak(Box::new(runtime)),
        })
    }

    /// Makes each write, and each read that finds no object, depend on `guard`.
    pub(super) fn with_mount_guard(mut self, guard: Option<MountGuard>) -> Self {
        self.mount_guard = guard;
        self
    }

    fn get_path(&self, name: &str) -> Path {
        (self.prefix.parts().chain(name.split('/').map(Into::into))).collect()
    }

    fn run_request<T, E>(
        &self,
        max_duration: Duration,
        request: impl Future<Output = Result<T, E>>,
    ) -> io::Result<T>
    where
        io::Error: From<E>,
    {
        self.runtime.block_on(async {
            // The library would create the directory of an unmounted volume on another disk.
            if let Some(directory) = self.directory.clone() {
                let check = move || {
                    (directory.metadata()).map_err(|error| {
                        io::Error::other(format!("{}: {error}", directory.display()))
                    })
                };
                timeout(READ_TIMEOUT, tokio::task::spawn_blocking(check)).await???;
            }
            Ok(timeout(max_duration, request).await??)
        })
    }

    fn check_mount(&self, check: fn(&MountGuard) -> io::Result<()>) -> io::Result<()> {
        let Some(guard) = self.mount_guard.clone() else {
            return Ok(());
        };
        let task = self.runtime.spawn_blocking(move || check(&guard));
        self.run_request(READ_TIMEOUT, task)?
    }

    /// Returns `None` if the object is absent.
    async fn download_range(&self, path: &Path, range: Range<u64>) -> io::Result<Option<Bytes>> {
        let request = async {
            let options = GetOptions::new().with_range(Some(range.clone()));
            let result = self.client.get_opts(path, options).await;
            // A range beyond the end has no error type of its own.
            let is_beyond_end = matches!(&result, Err(error) if !matches!(error, Error::NotFound { .. }))
                && (self.client.head(path).await).is_ok_and(|it| it.size <= range.start);
            (result, is_beyond_end)
        };
        let response = match timeout(READ_TIMEOUT, request).await? {
            (Err(Error::NotFound { .. }), _) => return Ok(None),
            (_, true) => return Ok(Some(Bytes::new())),
            (result, _) => result?,
        };
        let GetResultPayload::Stream(mut stream) = response.payload else {
            return Ok(Some(timeout(READ_TIMEOUT, response.bytes()).await??));
        };
        let mut bytes = Vec::new();
        while let Some(part) = timeout(READ_TIMEOUT, stream.try_next()).await?? {
            bytes.extend_from_slice(&part);
        }
        match bytes.len() as u64 == response.range.end - response.range.start {
            true => Ok(Some(bytes.into())),
            false => Err(io::Error::other(format!(
                "the answer for {path} is incomplete"
            ))),
        }
    }
}

impl morrow_archive::ObjectStore for RemoteStore {
    fn read_range(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        let path = self.get_path(name);
        let request = self.download_range(&path, range);
        match self.run_request(READ_TIMEOUT * MAX_TIMEOUT_FACTOR, request)? {
            Some(bytes) => Ok(bytes),
            None => (self.check_mount(MountGuard::confirm_absence)).map(|()| Bytes::new()),
        }
    }

    fn write_object(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.check_mount(MountGuard::check_directory)?;
        let factor = self.write_timeout_factor.load(Ordering::Relaxed);
        let max_duration = READ_TIMEOUT
            + Duration::from_secs(
                bytes.len() as u64 * u64::from(factor) / MIN_WRITE_BYTES_PER_SECOND,
            );
        let path = self.get_path(name);
        let result = self.run_request(max_duration, self.client.put(&path, bytes.into()));
        if (result.as_ref()).is_err_and(|it| it.kind() == io::ErrorKind::TimedOut) {
            (self.write_timeout_factor)
                .store(MAX_TIMEOUT_FACTOR.min(2 * factor), Ordering::Relaxed);
        }
        result.map(drop)
    }

    fn list_directory(&self, directory: &str) -> io::Result<BTreeMap<String, u64>> {
        let path = self.get_path(directory);
        let listing = self.run_request(
            LISTING_TIMEOUT,
            self.client.list_with_delimiter(Some(&path)),
        )?;
        let directories = listing.common_prefixes.into_iter().map(|path| (path, 0));
        let children =
            directories.chain(listing.objects.into_iter().map(|it| (it.location, it.size)));
        Ok(children
            .filter_map(|(path, size)| Some((path.filename()?.to_owned(), size)))
            .collect())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;
    use std::sync::Arc;

    use morrow_archive::ObjectStore as _;
    use object_store::chunked::ChunkedStore;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;

    /// Its runtime skips the delays of `config`.
    fn create_slow_store(config: ThrottleConfig) -> RemoteStore {
        let objects = ChunkedStore::new(Arc::new(InMemory::new()), 64 << 10);
        let mut builder = Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        RemoteStore {
            client: Box::new(ThrottledStore::new(objects, config)),
            prefix: Path::default(),
            directory: None,
            mount_guard: None,
            write_timeout_factor: AtomicU32::new(1),
            runtime: Box::leak(Box::new(runtime)),
        }
    }

    #[test]
    fn large_object_passes_a_link_of_one_megabit_per_second() {
        let bytes = Bytes::from(vec![7; 8 << 20]);
        let wait_get_per_byte = Duration::from_micros(8);
        let store = create_slow_store(ThrottleConfig {
            wait_get_per_byte,
            wait_put_per_call: wait_get_per_byte * bytes.len() as u32,
            ..ThrottleConfig::default()
        });
        assert!((0..4).any(|_| store.write_object("object", bytes.clone()).is_ok()));
        assert!(store.read_range("object", 0..8 << 20).unwrap() == bytes);
        assert!(
            store
                .read_range("object", 8 << 20..9 << 20)
                .unwrap()
                .is_empty()
        );
    }

    #[test]
    fn answer_that_stalls_times_out() {
        let store = create_slow_store(ThrottleConfig {
            wait_get_per_byte: READ_TIMEOUT * 2,
            ..ThrottleConfig::default()
        });
        store.write_object("object", "a".into()).unwrap();
        let error = store.read_range("object", 0..1).unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::TimedOut);
    }

    /// Reads an object in a child process with `variables`, and counts the connections to each of `listeners`.
    fn count_child_requests<const N: usize>(
        variables: &[(&str, &str)],
        listeners: [TcpListener; N],
    ) -> [usize; N] {
        let mut child = std::process::Command::new(std::env::current_exe().unwrap())
            .arg("loopback_endpoint_bypasses")
            .env_clear()
            .envs([
                ("MORROW_TEST_CHILD", "1"),
                ("AWS_ACCESS_KEY_ID", "test"),
                ("AWS_SECRET_ACCESS_KEY", "test"),
            ])
            .envs(variables.iter().copied())
            .spawn()
            .unwrap();
        (listeners.iter()).for_each(|it| it.set_nonblocking(true).unwrap());
        let mut request_counts = [0; N];
        while child.try_wait().unwrap().is_none() {
            for (listener, count) in listeners.iter().zip(&mut request_counts) {
                *count += usize::from(listener.accept().is_ok());
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        request_counts
    }

    #[test]
    fn loopback_endpoint_bypasses_the_proxy_of_the_environment() {
        // A process cannot safely change its own environment, so the request comes from a child.
        if std::env::var_os("MORROW_TEST_CHILD").is_some() {
            let store = RemoteStore::new(&"s3://history/a".parse().unwrap()).unwrap();
            return drop(store.read_range("coverage", 0..1));
        }
        let listeners = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let [endpoint, proxy] =
            (listeners.each_ref()).map(|it| format!("http://{}", it.local_addr().unwrap()));
        let variables = [("AWS_ENDPOINT_URL", &*endpoint), ("HTTP_PROXY", &*proxy)];
        let request_counts = count_child_requests(&variables, listeners);
        assert!(matches!(request_counts, [(1..), 0]), "{request_counts:?}");
    }

    /// The library's credential requests use the same options as this request for another host.
    #[test]
    fn loopback_endpoint_is_no_proxy_for_another_host() {
        let [endpoint, other] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let url = format!("http://{}", endpoint.local_addr().unwrap());
        let redirect = format!(
            "HTTP/1.1 307 Temporary Redirect\r\nLocation: http://localhost:{}/\r\nConnection: close\r\n\r\n",
            other.local_addr().unwrap().port()
        );
        std::thread::spawn(move || {
            for mut socket in endpoint.incoming().flatten() {
                let lines = BufReader::new(&socket).lines().map_while(Result::ok);
                lines.take_while(|it| !it.is_empty()).for_each(drop);
                socket.write_all(redirect.as_bytes()).ok();
            }
        });
        let request_counts = count_child_requests(&[("AWS_ENDPOINT_URL", &url)], [other]);
        assert_ne!(request_counts, [0]);
    }
}
