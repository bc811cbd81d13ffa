//! Zipf ranks by rejection sampling, with one `powf` for nearly every draw.
//!
//! Every thread draws the senders of all threads, so a run pays for each draw many times.
//! `rand_distr::Zipf` has the same envelope, but no squeeze, and so calls `powf` three times.

use rand::Rng;

/// Ranks `1..=count` with probabilities proportional to `rank^-exponent`.
///
/// The envelope is 1 on `[0, 1]`, and `x^-exponent` from there to `count`. A point `x` under it
/// proposes the next higher integer.
pub struct Zipf {
    count: u32,
    exponent: f64,
    envelope_area: f64,
}

impl Zipf {
    /// Requires `count >= 1` and `exponent >= 0`.
    pub fn new(count: u32, exponent: f64) -> Self {
        let envelope_area = if exponent == 1.0 {
            1.0 + f64::from(count).ln()
        } else {
            (f64::from(count).powf(1.0 - exponent) - exponent) / (1.0 - exponent)
        };
        Self { count, exponent, envelope_area }
    }

    pub fn draw_rank(&self, random: &mut impl Rng) -> u32 {
        let exponent = self.exponent;
        loop {
            let area = random.random::<f64>() * self.envelope_area;
            let x = match area {
                ..=1.0 => return 1,
                _ if exponent == 1.0 => (area - 1.0).exp(),
                _ => (area * (1.0 - exponent) + exponent).powf((1.0 - exponent).recip()),
            };
            let rank = (x as u32).saturating_add(1).min(self.count);
            let (ratio, uniform) = (x / f64::from(rank), random.random::<f64>());
            // By Bernoulli's inequality, this is at most the acceptance probability.
            let squeeze = 1.0 - exponent.max(1.0) * (1.0 - ratio);
            if uniform < squeeze || uniform < ratio.powf(exponent) {
                return rank;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generator::schedule::create_random;

    #[test]
    fn ranks_have_their_exact_probabilities() {
        const DRAW_COUNT: u32 = 200_000;
        let mut random = create_random(1, "test", 0);
        for (count, exponent) in [(1, 0.5), (9, 0.0), (9, 0.25), (9, 1.0), (9, 2.5)] {
            let (zipf, mut counts) = (Zipf::new(count, exponent), vec![0.0; count as usize]);
            (0..DRAW_COUNT).for_each(|_| counts[zipf.draw_rank(&mut random) as usize - 1] += 1.0);
            let weights = (1..=count).map(|rank| f64::from(rank).powf(-exponent));
            let scale = f64::from(DRAW_COUNT) / weights.clone().sum::<f64>();
            for (actual, expected) in counts.iter().zip(weights.map(|weight| weight * scale)) {
                let is_close = (actual - expected).abs() <= 4.0 * expected.sqrt();
                assert!(is_close, "exponent {exponent}: {actual} draws, expected {expected}");
            }
        }
    }
}
