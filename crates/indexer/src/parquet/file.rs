//! Encodes payments as one Parquet file.

use std::{mem, sync::Arc};

use parquet::{
    basic::Compression,
    data_type::{ByteArrayType, DataType, FixedLenByteArrayType, Int32Type, Int64Type},
    errors::Result,
    file::{
        properties::WriterProperties,
        writer::{SerializedFileWriter, SerializedRowGroupWriter},
    },
    schema::parser::parse_message_type,
};
use quorumpay_protocol::{Address, Network};

use crate::store::Payment;

/// A `u64` has 20 digits, and needs a ninth byte as a signed number.
const SCHEMA: &str = "message payment {
    required int64 time (TIMESTAMP(MILLIS, true));
    required binary sender (STRING);
    required binary recipient (STRING);
    required fixed_len_byte_array(9) amount (DECIMAL(20, 6));
    required binary memo;
    required fixed_len_byte_array(32) transfer_id;
    required int64 sequence (INTEGER(64, false));
    required int32 output_index;
}";
/// About 12 MB of payments in memory.
const ROW_GROUP_LENGTH: usize = 1 << 16;

pub struct ParquetFile<'a> {
    network: &'a Network,
    writer: SerializedFileWriter<Vec<u8>>,
    rows: Vec<Payment>,
}

impl<'a> ParquetFile<'a> {
    pub fn new(network: &'a Network) -> Self {
        let schema = Arc::new(parse_message_type(SCHEMA).expect("the schema is valid"));
        let builder =
            WriterProperties::builder().set_compression(Compression::ZSTD(Default::default()));
        let writer = SerializedFileWriter::new(Vec::new(), schema, builder.build().into());
        Self { network, writer: writer.expect("writing to a vector cannot fail"), rows: Vec::new() }
    }

    pub fn add_payment(&mut self, payment: Payment) -> Result<()> {
        if self.rows.len() == ROW_GROUP_LENGTH {
            self.write_row_group()?;
        }
        self.rows.push(payment);
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<u8>> {
        self.write_row_group()?;
        self.writer.into_inner()
    }

    fn write_row_group(&mut self) -> Result<()> {
        let format_address =
            |address: &Address| self.network.format_address(address).into_bytes().into();
        let rows = mem::take(&mut self.rows);
        let mut group = RowGroup { writer: self.writer.next_row_group()?, rows: &rows };
        group.write_column::<Int64Type>(|row| row.vote_time.as_millisecond())?;
        group.write_column::<ByteArrayType>(|row| format_address(&row.slot.sender))?;
        group.write_column::<ByteArrayType>(|row| format_address(&row.output.recipient))?;
        group.write_column::<FixedLenByteArrayType>(|row| {
            [&[0][..], &row.output.amount.0.to_be_bytes()].concat().into()
        })?;
        group.write_column::<ByteArrayType>(|row| row.output.memo.as_bytes().into())?;
        group.write_column::<FixedLenByteArrayType>(|row| row.transfer_id.0.to_vec().into())?;
        group.write_column::<Int64Type>(|row| row.slot.sequence.0.cast_signed())?;
        group.write_column::<Int32Type>(|row| row.output_index.into())?;
        group.writer.close().map(drop)
    }
}

struct RowGroup<'a> {
    writer: SerializedRowGroupWriter<'a, Vec<u8>>,
    rows: &'a [Payment],
}

impl RowGroup<'_> {
    /// Writes the next column of [`SCHEMA`].
    fn write_column<T: DataType>(&mut self, get_value: impl Fn(&Payment) -> T::T) -> Result<()> {
        let mut column = self.writer.next_column()?.expect("the schema has this column");
        column.typed::<T>().write_batch(
            &Vec::from_iter(self.rows.iter().map(get_value)),
            None,
            None,
        )?;
        column.close()
    }
}
