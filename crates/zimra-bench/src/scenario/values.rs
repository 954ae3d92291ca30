//! The value types of a scenario, each of which checks its range when it is parsed.

use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

macro_rules! define_bounded_number {
    ($(#[$documentation:meta])* $name:ident, $maximum:literal) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
        #[serde(try_from = "f64")]
        pub(crate) struct $name(pub(crate) f64);

        impl TryFrom<f64> for $name {
            type Error = String;

            fn try_from(value: f64) -> Result<Self, String> {
                if (0.0..=$maximum).contains(&value) {
                    return Ok(Self(value));
                }
                Err(format!("expected a number from 0 to {}, but found {value}", $maximum))
            }
        }
    };
}

define_bounded_number! {
    /// A probability.
    Share, 1.0
}

define_bounded_number! {
    /// A rate, weight, distance or multiplier.
    Quantity, 1e9
}

define_bounded_number! {
    /// A duration, or a time after the start of the measurement.
    Seconds, 1e7
}

impl Share {
    pub(crate) fn sample(self, random: &mut impl Rng) -> bool {
        random.random_bool(self.0)
    }
}

impl Seconds {
    pub(crate) fn to_duration(self) -> Duration {
        Duration::from_secs_f64(self.0)
    }
}

/// A log-normal distribution, given by its mean or its median. `sigma = 0` makes it constant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "SizeParameters")]
pub(crate) struct SizeDistribution {
    pub(crate) median: f64,
    pub(crate) sigma: f64,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SizeParameters {
    mean: Option<Quantity>,
    median: Option<Quantity>,
    sigma: Quantity,
}

impl TryFrom<SizeParameters> for SizeDistribution {
    type Error = &'static str;

    fn try_from(parameters: SizeParameters) -> Result<Self, Self::Error> {
        let sigma = parameters.sigma.0;
        match (parameters.mean, parameters.median) {
            (Some(Quantity(mean)), None) => Ok(Self::from_mean(mean, sigma)),
            (None, Some(Quantity(median))) => Ok(Self { median, sigma }),
            _ => Err("expected exactly one of `mean` and `median`"),
        }
    }
}

impl SizeDistribution {
    pub(crate) fn from_mean(mean: f64, sigma: f64) -> Self {
        Self { median: mean / (sigma * sigma / 2.0).exp(), sigma }
    }

    pub(crate) fn sample(self, random: &mut impl Rng) -> usize {
        let deviation: f64 = random.sample(StandardNormal);
        (self.median * (self.sigma * deviation).exp()).round() as usize
    }
}
