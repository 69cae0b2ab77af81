//! TCP proxies between validators. A silenced connection stays open and acknowledges every byte,
//! so only a measurement from end to end can tell that it is dead.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use crate::support::{TestNetwork, VALIDATOR_COUNT};

#[derive(Default)]
pub struct Proxies {
    /// Whether new connections are silent from the start.
    pub is_partitioned: AtomicBool,
    /// The limit for each connection and direction. 0 is unlimited.
    pub bytes_per_second: AtomicU64,
    /// The delay of each connection's first bytes from the dialer, like that of a handshake.
    pub handshake_delay_ms: AtomicU64,
    /// The delay of each direction of new connections, which does not limit their rate.
    pub latency_ms: AtomicU64,
    /// Whether new connections pass only the dialer's first read, so that only its side completes TLS.
    pub stalls_after_hello: AtomicBool,
    /// Whether a burst of 16 KiB silences its direction, like a path that loses large packets.
    pub loses_large_writes: AtomicBool,
    /// Whether each direction passes only 10 bytes every 100 ms.
    pub is_trickling: AtomicBool,
    connections: Mutex<Vec<Weak<Connection>>>,
}

pub struct Connection {
    /// From the dialer, and to it.
    is_silenced: [AtomicBool; 2],
    /// The delay of each read in either direction.
    pub delay_ms: AtomicU64,
    active_at: Mutex<Instant>,
}

impl Connection {
    pub fn silence_direction(&self, direction: usize) {
        self.is_silenced[direction].store(true, Relaxed);
    }

    pub fn get_idle_time(&self) -> Duration {
        self.active_at.lock().unwrap().elapsed()
    }
}

impl Proxies {
    /// Configures every validator of `network` to dial through a proxy.
    pub fn install(network: &TestNetwork) -> Arc<Self> {
        let proxies = Arc::new(Self::default());
        let start_proxy = |index| proxies.clone().start_proxy(network.get_address(index, 0));
        let addresses: Vec<_> = (0..VALIDATOR_COUNT).map(start_proxy).collect();
        for index in 0..VALIDATOR_COUNT {
            network.edit_config(index, |config| config.peer.addresses = addresses.clone());
        }
        proxies
    }

    pub fn list_connections(&self) -> Vec<Arc<Connection>> {
        let connections = self.connections.lock().unwrap();
        connections.iter().filter_map(Weak::upgrade).collect()
    }

    pub fn start_proxy(self: Arc<Self>, target: String) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap().to_string();
        thread::spawn(move || {
            for dialer in listener.incoming().flatten() {
                if let Ok(acceptor) = TcpStream::connect(&target) {
                    match self.latency_ms.load(Relaxed) {
                        0 => self.join_sockets(Arc::new([dialer, acceptor])),
                        latency_ms => delay_sockets([dialer, acceptor], latency_ms),
                    }
                }
            }
        });
        address
    }

    fn join_sockets(self: &Arc<Self>, sockets: Arc<[TcpStream; 2]>) {
        let mut connections = self.connections.lock().unwrap();
        let connection = Arc::new(Connection {
            is_silenced: [self.is_partitioned.load(Relaxed); 2].map(AtomicBool::new),
            delay_ms: AtomicU64::new(0),
            active_at: Mutex::new(Instant::now()),
        });
        connections.push(Arc::downgrade(&connection));
        for direction in 0..2 {
            let (proxies, connection, sockets) =
                (self.clone(), connection.clone(), sockets.clone());
            thread::spawn(move || proxies.forward_bytes(&connection, &sockets, direction));
        }
    }

    fn forward_bytes(&self, connection: &Connection, sockets: &[TcpStream; 2], direction: usize) {
        let (mut source, mut destination) = (&sockets[direction], &sockets[1 - direction]);
        let is_silenced = || connection.is_silenced[direction].load(Relaxed);
        let _ = destination.set_nodelay(true);
        if direction == 0 {
            thread::sleep(Duration::from_millis(self.handshake_delay_ms.load(Relaxed)));
        }
        let stalls_after_hello = direction == 0 && self.stalls_after_hello.load(Relaxed);
        let (mut buffer, mut full_read_count) = ([0; 2048], 0);
        while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
            full_read_count = if byte_count == buffer.len() {
                full_read_count + 1
            } else {
                0
            };
            if full_read_count == 8 && self.loses_large_writes.load(Relaxed) {
                connection.silence_direction(direction);
            }
            *connection.active_at.lock().unwrap() = Instant::now();
            thread::sleep(Duration::from_millis(connection.delay_ms.load(Relaxed)));
            // The delay comes first, or the start of each connection would exceed the rate.
            if let rate @ 1.. = self.bytes_per_second.load(Relaxed) {
                thread::sleep(Duration::from_secs_f64(byte_count as f64 / rate as f64));
            }
            let mut bytes = &buffer[..byte_count];
            while self.is_trickling.load(Relaxed) && !bytes.is_empty() {
                let part = bytes.split_off(..bytes.len().min(10)).unwrap();
                let _ = destination.write_all(part);
                thread::sleep(Duration::from_millis(100));
            }
            if !is_silenced() && destination.write_all(bytes).is_err() {
                break;
            }
            if stalls_after_hello {
                connection.silence_direction(direction);
            }
        }
        if !is_silenced() {
            let _ = destination.shutdown(Shutdown::Both);
        }
    }
}

fn delay_sockets(sockets: [TcpStream; 2], latency_ms: u64) {
    for direction in 0..2 {
        let [mut source, mut destination] =
            [direction, 1 - direction].map(|index| sockets[index].try_clone().unwrap());
        let (sender, chunks) = std::sync::mpsc::channel();
        thread::spawn(move || {
            let mut buffer = [0; 16384];
            while let Ok(byte_count @ 1..) = source.read(&mut buffer) {
                let due_at = Instant::now() + Duration::from_millis(latency_ms);
                let _ = sender.send((due_at, buffer[..byte_count].to_vec()));
            }
        });
        thread::spawn(move || {
            for (due_at, bytes) in chunks {
                thread::sleep(due_at.saturating_duration_since(Instant::now()));
                let _ = destination.write_all(&bytes);
            }
            destination.shutdown(Shutdown::Write)
        });
    }
}
