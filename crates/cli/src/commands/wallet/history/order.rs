//! Sorts a history by what its certificates prove, since an indexer's order could hide a payment.

use std::{cmp::Reverse, collections::HashMap};

use quorumpay_indexer::MAX_CLOCK_SKEW_MS;

use super::row::Row;

pub(super) fn is_postdated(row: &Row, now_ms: u64) -> bool {
    row.vote_time_ms.saturating_sub(now_ms) > MAX_CLOCK_SKEW_MS
}

/// Sorts `rows`, which are in the indexer's order, newest first by date. Two kinds of date are provably
/// wrong: a row dated after `now_ms` stays behind its predecessor, and none precedes a later transfer of
/// its sender.
pub(super) fn sort_rows(rows: Vec<Row>, now_ms: u64) -> Vec<Row> {
    let mut time_ms = u64::MAX;
    let mut rows = Vec::from_iter(rows.into_iter().enumerate().map(|(index, row)| {
        if !is_postdated(&row, now_ms) {
            time_ms = row.vote_time_ms;
        }
        ((Reverse(time_ms), index), row)
    }));
    rows.sort_by_key(|(_, row)| Reverse(row.sequence));
    let mut sender_keys = HashMap::new();
    for (key, row) in &mut rows {
        *key = sender_keys.get(&row.sender).map_or(*key, |later_key| (*key).max(*later_key));
        // The indexer has chosen the key of a postdated row, so that must move no other row.
        if !is_postdated(row, now_ms) {
            sender_keys.insert(row.sender, *key);
        }
    }
    rows.sort_by_key(|(key, _)| *key);
    rows.into_iter().map(|(_, row)| row).collect()
}

#[cfg(test)]
mod tests {
    use quorumpay_indexer::http::schema::Direction;
    use quorumpay_protocol::{Address, Amount, Memo, Sequence, TransferId};

    use super::*;

    /// Each entry has a sender, a sequence and a date in minutes. Returns their indexes as sorted at minute 100.
    fn sort_entries(entries: &[(u8, u64, u64)]) -> Vec<u64> {
        let rows = (0..).zip(entries).map(|(index, &(sender, sequence, minute))| Row {
            indexed_at: String::new(),
            direction: Direction::Credit,
            amount: Amount(index),
            counterparty: String::new(),
            memo: String::new(),
            memo_hex: String::new(),
            transfer_id: TransferId([0; 32]),
            output_index: 0,
            sequence: Sequence(sequence),
            memo_bytes: Memo::default(),
            sender: Address([sender; 32]),
            vote_time_ms: minute * 60_000,
        });
        sort_rows(rows.collect(), 100 * 60_000).iter().map(|row| row.amount.0).collect()
    }

    #[test]
    fn provably_wrong_date_does_not_make_a_payment_the_newest() {
        assert_eq!(sort_entries(&[(1, 0, 159), (2, 0, 98), (3, 0, 160), (4, 0, 9)]), [0, 1, 2, 3]);
        assert_eq!(sort_entries(&[(1, 0, 70), (2, 0, 12), (1, 1, 11), (3, 0, 9)]), [1, 2, 0, 3]);
    }

    #[test]
    fn indexer_cannot_move_a_payment_with_a_plausible_date() {
        assert_eq!(sort_entries(&[(1, 0, 5), (2, 1, 160), (2, 0, 99)]), [2, 0, 1]);
    }

    #[test]
    #[should_panic(expected = "known issue: a wrong date that has passed decides the order")]
    fn known_issue_wrong_date_that_has_passed_decides_the_order_of_two_senders() {
        let order = sort_entries(&[(1, 0, 11), (2, 0, 70)]);
        assert_eq!(order, [0, 1], "known issue: a wrong date that has passed decides the order");
    }
}
