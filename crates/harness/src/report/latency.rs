//! Latency histograms that merge across threads and machines.

use std::time::Duration;

use hdrhistogram::{
    Histogram,
    serialization::{Deserializer, Serializer, V2Serializer},
};
use serde::{Deserialize, Serialize};

/// Microseconds, to `DIGITS` significant decimal digits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(into = "Vec<u8>", try_from = "Vec<u8>")]
pub struct Latency<const DIGITS: u8 = 3>(Histogram<u64>);

/// Quantiles in milliseconds. Each is the upper end of its histogram bucket.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Quantiles {
    pub count: u64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub p9999: f64,
    pub max: f64,
}

impl<const DIGITS: u8> Default for Latency<DIGITS> {
    fn default() -> Self {
        Self(Histogram::new(DIGITS).expect("the precision is at most 5 digits"))
    }
}

impl<const DIGITS: u8> Latency<DIGITS> {
    pub fn record(&mut self, latency: Duration) {
        self.0 += latency.as_micros() as u64;
    }

    pub fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes itself");
    }

    /// Returns `None` if nothing was recorded.
    pub fn get_quantiles(&self) -> Option<Quantiles> {
        let [p50, p99, p999, p9999, max] = [0.5, 0.99, 0.999, 0.9999, 1.0]
            .map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0);
        (!self.0.is_empty()).then_some(Quantiles {
            count: self.0.len(),
            p50,
            p99,
            p999,
            p9999,
            max,
        })
    }
}

impl<const DIGITS: u8> From<Latency<DIGITS>> for Vec<u8> {
    fn from(latency: Latency<DIGITS>) -> Self {
        let mut bytes = Vec::new();
        V2Serializer::new().serialize(&latency.0, &mut bytes).expect("the counts fit in 63 bits");
        bytes
    }
}

impl<const DIGITS: u8> TryFrom<Vec<u8>> for Latency<DIGITS> {
    type Error = hdrhistogram::serialization::DeserializeError;

    fn try_from(bytes: Vec<u8>) -> Result<Self, Self::Error> {
        let mut histogram = Deserializer::new().deserialize(&mut &bytes[..])?;
        histogram.auto(true);
        Ok(Self(histogram))
    }
}
