//! Measures the CPU time and memory of both ends of loopback connections, on Linux.
//!
//! `cargo run --release -p quorumpay-transport --example measure_transport`
//!
//! The idle case needs `ulimit -n` above 4,100.

use std::time::Duration;

use bytes::Bytes;
use quorumpay_crypto::SigningKey;
use quorumpay_transport::{ConnectionOptions, FrameSender, Listener, ListenerOptions, connect};

const OPTIONS: ConnectionOptions = ConnectionOptions::new("measure/1", 1 << 20);
const CASE_DURATION: Duration = Duration::from_secs(4);
const TICKS_PER_SECOND: u32 = 100;

#[tokio::main(worker_threads = 2)]
async fn main() {
    measure_case("idle", 2000, 0, 0).await;
    measure_case("batches", 40, 1, 150_000).await;
    measure_case("votes", 40, 1, 140).await;
    measure_case("transfers", 10, 200, 140).await;
}

/// Sends `frames_per_tick` frames on each connection, 100 times a second.
async fn measure_case(name: &str, connection_count: usize, frames_per_tick: usize, length: usize) {
    let initial_resident_kib = read_resident_kib();
    let senders = open_connections(connection_count).await;
    let frame = Bytes::from(vec![7; length]);
    let tick_count = CASE_DURATION.as_secs() as usize * TICKS_PER_SECOND as usize;
    let mut interval = tokio::time::interval(Duration::from_secs(1) / TICKS_PER_SECOND);
    let start_cpu_time = read_cpu_time();
    for _ in 0..tick_count {
        interval.tick().await;
        for sender in &senders {
            for _ in 0..frames_per_tick {
                sender.send(frame.clone()).await.expect("the connection stays open");
            }
        }
    }
    let cpu_time = read_cpu_time() - start_cpu_time;
    print!("{name}: {:.3} cores, ", cpu_time.div_duration_f64(CASE_DURATION));
    match tick_count * connection_count * frames_per_tick {
        0 => {
            let resident_kib = read_resident_kib() - initial_resident_kib;
            println!("{} KiB per connection end", resident_kib / (2 * connection_count));
        }
        frame_count => println!("{:?} per frame of {length} bytes", cpu_time / frame_count as u32),
    }
    senders.iter().for_each(FrameSender::close);
}

async fn open_connections(connection_count: usize) -> Vec<FrameSender> {
    let identity = SigningKey::from_seed(&[1; 32]);
    let address = ([127, 0, 0, 1], 0).into();
    let mut listener = Listener::bind(address, &identity, ListenerOptions::new(OPTIONS)).unwrap();
    let endpoint = listener.get_local_address().to_string();
    let mut senders = Vec::new();
    for _ in 0..connection_count {
        let (receiver, sender) =
            connect(&endpoint, identity.get_public_key(), None, OPTIONS).await.unwrap();
        for mut receiver in [receiver, listener.accept().await.receiver] {
            tokio::spawn(async move { while receiver.receive().await.is_ok() {} });
        }
        senders.push(sender);
    }
    senders
}

fn read_cpu_time() -> Duration {
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    // Fields 14 and 15 are the user and system time, in units of 10 ms.
    let fields = stat.split(' ').skip(13).take(2);
    Duration::from_millis(10 * fields.map(|field| field.parse::<u64>().unwrap()).sum::<u64>())
}

fn read_resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mut words = status.split_whitespace().skip_while(|word| *word != "VmRSS:");
    words.nth(1).unwrap().parse().unwrap()
}
