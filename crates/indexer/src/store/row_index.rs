//! Finds the rows of a checkpoint by address.

use quorumpay_protocol::{Address, Slot, checkpoint::Row};

/// Addresses are uniform, so a lookup reads the table and about two rows, and not one row for each bit of their count.
const ROWS_PER_BUCKET: usize = 2;

/// The rows of each range of address prefixes. Chosen addresses only make the binary search in their bucket longer.
pub(super) struct RowIndex {
    /// The first row of each bucket, and then the number of rows.
    starts: Vec<u32>,
}

fn select_bucket(Address(bytes): &Address, bucket_count: usize) -> usize {
    let prefix = u32::from_be_bytes(*bytes.first_chunk().expect("an address has 32 bytes"));
    ((u64::from(prefix) * bucket_count as u64) >> u32::BITS) as usize
}

impl RowIndex {
    /// `rows` ascend by address. Each other method takes rows with the same addresses.
    pub fn new(rows: &[Row]) -> Self {
        let bucket_count = rows.len() / ROWS_PER_BUCKET + 1;
        let row_count = u32::try_from(rows.len()).expect("accounts have 32-bit indexes");
        let mut starts = Vec::with_capacity(bucket_count + 1);
        for (index, row) in (0..).zip(rows) {
            starts.resize(select_bucket(&row.address, bucket_count) + 1, index);
        }
        starts.resize(bucket_count + 1, row_count);
        Self { starts }
    }

    pub fn find_row(&self, rows: &[Row], address: &Address) -> Option<usize> {
        let bucket = select_bucket(address, self.starts.len() - 1);
        let (start, end) = (self.starts[bucket] as usize, self.starts[bucket + 1] as usize);
        Some(start + rows[start..end].binary_search_by_key(address, |row| row.address).ok()?)
    }

    /// Returns the index of the sender's row, if the checkpoint includes `slot`.
    pub fn find_including_row(&self, rows: &[Row], slot: &Slot) -> Option<usize> {
        self.find_row(rows, &slot.sender)
            .filter(|index| slot.sequence < rows[*index].state.next_sequence)
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use quorumpay_protocol::testing::TestNetwork;

    use super::*;

    #[test]
    fn index_finds_exactly_the_rows() {
        let clustered = (0..50)
            .map(|byte| Address(std::array::from_fn(|index| if index < 31 { 7 } else { byte })));
        let addresses = [Address([0; 32]), Address([255; 32])].into_iter().chain(clustered);
        let addresses =
            addresses.interleave((0..150).map(TestNetwork::derive_address)).collect_vec();
        for count in [0, 1, 2, 3, 120, addresses.len()] {
            let rows = addresses[..count]
                .iter()
                .sorted()
                .map(|&address| Row { address, state: Default::default() })
                .collect_vec();
            let index = RowIndex::new(&rows);
            for address in &addresses {
                let expected = rows.iter().position(|row| row.address == *address);
                assert_eq!(index.find_row(&rows, address), expected);
            }
        }
    }
}
