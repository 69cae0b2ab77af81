//! A TCP proxy on loopback that can forget its connections without closing them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use morrow_api::Node;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Notify;

#[derive(Default)]
pub struct Proxy {
    forget: Notify,
    connection_count: AtomicUsize,
}

impl Proxy {
    /// Starts a proxy to `node`, and replaces the node's URL with the proxy's.
    pub async fn insert_before(node: &mut Node) -> Arc<Self> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let target = node.url.replace("http://", "");
        node.url = format!("http://{}", listener.local_addr().unwrap());
        let proxy = Arc::new(Self::default());
        let shared = proxy.clone();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let server = TcpStream::connect(&target).await.unwrap();
                tokio::spawn(shared.clone().relay_connection(client, server));
            }
        });
        proxy
    }

    /// The present connections stay open and carry nothing more. New ones work.
    pub fn forget_connections(&self) {
        self.forget.notify_waiters();
    }

    pub fn get_connection_count(&self) -> usize {
        self.connection_count.load(Ordering::SeqCst)
    }

    async fn relay_connection(self: Arc<Self>, mut client: TcpStream, mut server: TcpStream) {
        self.connection_count.fetch_add(1, Ordering::SeqCst);
        tokio::select! {
            biased;
            () = self.forget.notified() => std::future::pending().await,
            _ = tokio::io::copy_bidirectional(&mut client, &mut server) => {}
        }
    }
}
