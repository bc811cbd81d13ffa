//! A client of a process's administrative HTTP server.

use std::{net::SocketAddr, sync::LazyLock, time::Duration};

use anyhow::{Result, ensure};
use reqwest::{Client, StatusCode};

/// A stopped process accepts the connection and never answers.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

/// It keeps no idle connection: processes restart, and callers use different runtimes.
static CLIENT: LazyLock<Client> = LazyLock::new(|| {
    let builder = Client::builder().no_proxy().tls_certs_only([]).pool_max_idle_per_host(0);
    builder.timeout(REQUEST_TIMEOUT).build().expect("the client loads no system configuration")
});

/// Returns the body of `path`. Any status but 200 is an error, whose message is the body.
pub async fn fetch_page(address: SocketAddr, path: &str) -> Result<String> {
    let response = CLIENT.get(format!("http://{address}{path}")).send().await?;
    let (status, body) = (response.status(), response.text().await?);
    ensure!(status == StatusCode::OK, "{}", body.trim());
    Ok(body)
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
