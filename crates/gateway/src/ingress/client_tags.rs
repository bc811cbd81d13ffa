//! The tag of a forwarded operation names its client, so a batcher applies its limits to that client and
//! not to the ingress. From the highest bit, it has 12 bits of a hash of the client's source address, 12 of
//! a hash of its connection, and a counter.

use std::{
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use crate::ClientId;

const SOURCE_MASK: u64 = !0 << 52;
/// The bits of a tag that name the client.
pub const CLIENT_MASK: u64 = !0 << 40;

/// Its keys are secret, so a client cannot choose to share another's limits.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// Returns the bits of `client` in the tags of an ingress.
pub fn encode_client(client: ClientId) -> u64 {
    HASHER.hash_one(client.get_source()) & SOURCE_MASK
        | HASHER.hash_one(client.0).rotate_left(32) & CLIENT_MASK & !SOURCE_MASK
}

/// Returns the client of the operation with `tag` on the connection `ingress`.
pub fn decode_client(ingress: ClientId, tag: u64) -> ClientId {
    let source_hash = HASHER.hash_one((ingress.0, tag & SOURCE_MASK));
    ClientId::new(source_hash, tag >> CLIENT_MASK.trailing_zeros())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn clients_of_an_ingress_keep_their_sources_and_connections() {
        let count_distinct = |create_client: fn(u64) -> ClientId| {
            let tags = (0..100).map(|index| encode_client(create_client(index)) | index);
            let clients = Vec::from_iter(tags.map(|tag| decode_client(ClientId(7), tag)));
            let sources = HashSet::<_>::from_iter(clients.iter().map(|each| each.get_source()));
            (sources.len(), HashSet::<_>::from_iter(clients).len())
        };
        assert_eq!(count_distinct(|_| ClientId::new(1, 1)), (1, 1));
        assert!(matches!(count_distinct(|index| ClientId::new(1, index)), (1, 85..)));
        assert!(matches!(count_distinct(|index| ClientId::new(index, 1)), (85.., 85..)));
    }
}
