//! What a search or the daily totals select of an account's payments.

use jiff::{Timestamp, civil::Date, tz::Offset};
use quorumpay_http::schema::{FieldError, Integer};
use quorumpay_protocol::{Amount, Memo};

use crate::schema::{AmountSum, DayTotals, Direction};

const MAX_OFFSET_MINUTES: i32 = 14 * 60;
const DAY_MS: i64 = 86_400_000;
const DAY_TEXT_LENGTH: usize = "2027-01-31".len();
const EPOCH_DAY: Date = Date::constant(1970, 1, 1);

/// The parameters of a request, by name.
pub type QueryParameters = Vec<(&'static str, String)>;

/// Inclusive bounds of a payment's date, and the time zone of days.
#[derive(Clone, Debug)]
pub struct DateRange {
    pub first_time_ms: u64,
    pub last_time_ms: u64,
    pub utc_offset_ms: i64,
    parameters: QueryParameters,
}

impl DateRange {
    /// `from` and `to` are days, such as `2027-01-31`, or RFC 3339 times. An absent one is no bound.
    pub fn parse(
        from: Option<String>,
        to: Option<String>,
        utc_offset_minutes: i32,
    ) -> Result<Self, FieldError> {
        if !(-MAX_OFFSET_MINUTES..=MAX_OFFSET_MINUTES).contains(&utc_offset_minutes) {
            let cause = format!("{utc_offset_minutes} is outside ±{MAX_OFFSET_MINUTES}");
            return Err(FieldError::new("utc_offset_minutes", cause));
        }
        let utc_offset_ms = i64::from(utc_offset_minutes) * 60_000;
        let parse_bound = |name, text: &str, time_of_day_ms: i64| {
            // A date's parser would accept a time too, and ignore it.
            let time_ms = match text.len() > DAY_TEXT_LENGTH {
                true => text.parse::<Timestamp>().map(|time| time.as_millisecond()),
                // No `Timestamp` represents 9999-12-31, which users enter for an open end.
                false => text.parse::<Date>().map(|date| {
                    date.duration_since(EPOCH_DAY).as_secs() * 1000 - utc_offset_ms + time_of_day_ms
                }),
            };
            time_ms.map(|time_ms| time_ms.max(0).cast_unsigned()).map_err(|error| {
                FieldError::new(
                    name,
                    format!("expected a day such as 2027-01-31, or an RFC 3339 time: {error}"),
                )
            })
        };
        let first_time_ms = from.as_ref().map_or(Ok(0), |text| parse_bound("from", text, 0))?;
        let last_time_ms =
            to.as_ref().map_or(Ok(u64::MAX), |text| parse_bound("to", text, DAY_MS - 1))?;
        if first_time_ms > last_time_ms {
            return Err(FieldError::new("to", "precedes `from`"));
        }
        let mut parameters = vec![("utc_offset_minutes", utc_offset_minutes.to_string())];
        parameters
            .extend(from.map(|text| ("from", text)).into_iter().chain(to.map(|text| ("to", text))));
        Ok(Self { first_time_ms, last_time_ms, utc_offset_ms, parameters })
    }

    /// Adds up `payments`, which descend by date, for each day of this time zone.
    pub fn sum_days(
        &self,
        payments: impl Iterator<Item = (Timestamp, Direction, Amount)>,
    ) -> Vec<DayTotals> {
        let offset = Offset::from_seconds((self.utc_offset_ms / 1000) as i32)
            .expect("it is at most 14 hours");
        let mut days = Vec::<DayTotals>::new();
        for (time, direction, amount) in payments {
            let date = offset.to_datetime(time).date();
            let mut day = days.pop_if(|day| day.date == date).unwrap_or(DayTotals {
                date,
                credit_count: Integer(0),
                credit_amount: AmountSum(0),
                debit_count: Integer(0),
                debit_amount: AmountSum(0),
            });
            let (count, sum) = match direction {
                Direction::Credit => (&mut day.credit_count, &mut day.credit_amount),
                Direction::Debit => (&mut day.debit_count, &mut day.debit_amount),
            };
            (count.0, sum.0) = (count.0 + 1, sum.0 + u128::from(amount.0));
            days.push(day);
        }
        days
    }

    /// Returns the parameters of a page of daily totals.
    pub fn list_parameters(&self, cursor: Option<&str>) -> QueryParameters {
        let cursor = cursor.map(|text| ("cursor", text.to_owned()));
        self.parameters.iter().cloned().chain(cursor).collect()
    }
}

/// The payments that a search lists.
#[derive(Clone, Debug)]
pub struct SearchFilter {
    reference: Option<Memo>,
    dates: DateRange,
}

impl SearchFilter {
    /// `reference` is a whole memo. Without it, any memo matches.
    pub fn new(reference: Option<&[u8]>, dates: DateRange) -> Result<Self, FieldError> {
        let reference = reference.map(|bytes| parse_reference("reference", bytes)).transpose()?;
        Ok(Self { reference, dates })
    }

    /// Returns the parameters of a page of the largest length, with certificates.
    pub fn list_parameters(&self, cursor: Option<&str>) -> QueryParameters {
        let mut parameters = self.dates.list_parameters(cursor);
        parameters
            .extend(self.reference.iter().map(|memo| ("memo_hex", hex::encode(memo.as_bytes()))));
        let limit = crate::schema::MAX_PAGE_LENGTH.to_string();
        parameters.extend([("limit", limit), ("certificates", true.to_string())]);
        parameters
    }

    pub fn matches_payment(&self, memo: &Memo, date: Timestamp) -> bool {
        let times_ms = self.dates.first_time_ms..=self.dates.last_time_ms;
        self.reference.as_ref().is_none_or(|reference| reference == memo)
            && times_ms.contains(&date.as_millisecond().cast_unsigned())
    }
}

/// Returns the memo that the parameter `name` searches for.
pub fn parse_reference(name: &'static str, bytes: &[u8]) -> Result<Memo, FieldError> {
    if bytes.is_empty() {
        return Err(FieldError::new(name, "is empty; omit it to match every memo"));
    }
    Memo::new(bytes).map_err(|error| FieldError::new(name, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_bounds(text: &str, utc_offset_minutes: i32) -> Option<(u64, u64)> {
        let dates = DateRange::parse(Some(text.into()), Some(text.into()), utc_offset_minutes);
        dates.ok().map(|dates| (dates.first_time_ms, dates.last_time_ms))
    }

    #[test]
    fn time_without_colon_is_not_truncated_to_its_day() {
        for text in ["1970-01-02T23", "1970-01-02 2300", "19700102T23"] {
            assert_eq!(parse_bounds(text, 0), None, "{text} has no time zone");
        }
        assert_eq!(parse_bounds("1970-01-02T0300+0100", 0), Some((93_600_000, 93_600_000)));
    }

    #[test]
    fn sums_change_their_day_at_the_local_midnight() {
        let payments = [
            (82_800_000, Direction::Credit, 1),
            (82_799_999, Direction::Debit, 2),
            (0, Direction::Debit, 4),
        ]
        .map(|(time_ms, direction, units)| {
            (Timestamp::from_millisecond(time_ms).unwrap(), direction, Amount(units))
        });
        let days = DateRange::parse(None, None, 60).unwrap().sum_days(payments.into_iter());
        let sums = days.iter().map(|day| {
            (day.date.day(), day.credit_amount.0, day.debit_count.0, day.debit_amount.0)
        });
        assert_eq!(Vec::from_iter(sums), [(2, 1, 0, 0), (1, 0, 2, 6)]);
    }

    #[test]
    fn every_day_is_a_bound_in_its_time_zone() {
        assert_eq!(parse_bounds("1970-01-02", 60), Some((82_800_000, 169_199_999)));
        let expected = (253_402_218_000_000, 253_402_304_399_999);
        assert_eq!(parse_bounds("9999-12-31", -60), Some(expected));
    }
}
