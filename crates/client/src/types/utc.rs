//! Times as people write them.

use std::fmt;
use std::str::FromStr;

use jiff::Timestamp;
use serde::Deserialize;
use tessel_protocol::Time;

/// It reads a date, as midnight in UTC, or a time with its offset. It writes RFC 3339, in UTC.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub struct Utc(pub Time);

impl Utc {
    /// By this machine's clock.
    pub fn now() -> Self {
        Self(Time(Timestamp::now().as_millisecond().max(0) as u64))
    }
}

impl FromStr for Utc {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time = Timestamp::from_str(text).or_else(|_| format!("{text}T00:00Z").parse());
        let time = time
            .map_err(|_| "write a date like 2027-01-31, or a time with its zone like 2027-01-31T09:00:00Z")?;
        // Rounded up, so that a block is before the result only if it is before what was written.
        Ok(Self(Time((time.as_nanosecond().max(0) as u128).div_ceil(1_000_000) as u64)))
    }
}

impl TryFrom<String> for Utc {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for Utc {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = self.0.0.try_into().ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
        write!(f, "{:.3}", time.unwrap_or(Timestamp::MAX))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_time_that_can_mean_one_thing_is_read() {
        let read = |text: &str| text.parse::<Utc>().ok().map(|it| it.to_string());
        assert_eq!(read("2027-01-31").unwrap(), "2027-01-31T00:00:00.000Z");
        assert_eq!(read("2027-01-31T09:00:00.0001+01:00").unwrap(), "2027-01-31T08:00:00.001Z");
        assert_eq!(read("1960-01-01").unwrap(), "1970-01-01T00:00:00.000Z");
        for unclear in ["01/02/2027", "2027-01-31T09:00", "2027-01-31 09:00:00", "2027-02-30", "1800000000"] {
            assert_eq!(read(unclear), None, "{unclear}");
        }
    }
}
