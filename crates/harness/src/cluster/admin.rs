//! A client of a process's administrative HTTP server.

use std::{net::SocketAddr, time::Duration};

use anyhow::{Context, Result, ensure};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

/// A stopped process accepts the connection and never answers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns the body of `path`. Any status but 200 is an error, whose message is the body.
pub async fn fetch_page(address: SocketAddr, path: &str) -> Result<String> {
    let mut response = String::new();
    let exchange = async {
        let mut socket = TcpStream::connect(address).await?;
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        socket.read_to_string(&mut response).await
    };
    timeout(REQUEST_TIMEOUT, exchange).await??;
    let (head, body) = response.split_once("\r\n\r\n").context("truncated HTTP response")?;
    ensure!(head.split(' ').nth(1) == Some("200"), "{}", body.trim());
    Ok(body.into())
}

/// Returns the sum of the metric `name` over all of its labels, from the Prometheus text format.
pub fn sum_metric(page: &str, name: &str) -> f64 {
    let samples = page.lines().filter_map(|line| line.strip_prefix(name));
    let samples = samples.filter(|rest| rest.starts_with([' ', '{']));
    samples.filter_map(|rest| rest.rsplit(' ').next()?.parse::<f64>().ok()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metric_is_summed_over_labels_and_matched_by_its_whole_name() {
        let page = "# TYPE a counter\na{x=\"1 2\"} 3\na{x=\"2\"} 4\nab 100\nb 5\n";
        assert_eq!(["a", "b", "c"].map(|name| sum_metric(page, name)), [7.0, 5.0, 0.0]);
    }
}
