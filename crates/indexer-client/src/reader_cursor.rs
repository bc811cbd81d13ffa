//! The cursor that a reader of several indexers returns, and that its caller stores.

use crate::StreamCursor;

/// Follows `shared`, and precedes `first`, in the text of [`ReaderCursor::Late`].
const LATE_SEPARATOR: &str = "-late";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReaderCursor {
    /// Every indexer continues from it.
    Shared(StreamCursor),
    /// A feed from `oldest` has started after expired credits, because the first indexer had failed. So the
    /// first indexer has a stream of its own, from `oldest`, until that is as complete as the others'.
    Late {
        /// The cursor of the other indexers.
        shared: StreamCursor,
        /// The cursor of the first indexer, once that has delivered an event.
        first: Option<StreamCursor>,
    },
}

impl ReaderCursor {
    pub fn parse(text: &str) -> Option<Self> {
        let decode_part = |part| StreamCursor::decode(part, None).ok();
        Some(match text.split_once(LATE_SEPARATOR) {
            None => Self::Shared(decode_part(text)?),
            Some((shared, "")) => Self::Late { shared: decode_part(shared)?, first: None },
            Some((shared, first)) => {
                Self::Late { shared: decode_part(shared)?, first: Some(decode_part(first)?) }
            }
        })
    }

    pub fn encode(self) -> String {
        match self {
            Self::Shared(shared) => shared.encode(None),
            Self::Late { shared, first } => {
                let first = first.map(|first| first.encode(None)).unwrap_or_default();
                format!("{}{LATE_SEPARATOR}{first}", shared.encode(None))
            }
        }
    }

    pub fn get_shared(self) -> StreamCursor {
        match self {
            Self::Shared(shared) | Self::Late { shared, .. } => shared,
        }
    }
}
