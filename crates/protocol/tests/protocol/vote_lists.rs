//! Refused sets that the votes of a list share.

use std::collections::BTreeSet;

use proptest::{collection, prelude::*};
use quorumpay_protocol::{
    IndexSet, VoteList, codec, get_certified_indexes,
    preflight::AnswerList,
    testing::{
        TestNetwork, build_similar_sets, build_unsigned_answers,
        build_unsigned_votes as build_votes, limit_work,
    },
};

#[test]
fn similar_sets_of_a_vote_list_cost_their_bytes() {
    let (votes, network) = (build_votes(build_similar_sets()), TestNetwork::new(4, &[]).network);
    let bytes = codec::encode(&votes);
    limit_work(bytes.len(), || {
        let decoded: VoteList = codec::decode(&bytes).unwrap();
        assert_eq!(codec::get_encoded_length(&decoded), bytes.len());
        assert!(decoded == votes);
        assert_eq!(get_certified_indexes(network.get_committee(), 4096, &decoded).len(), 2095);
    });
    let expanded = votes.encode_expanded();
    assert!(limit_work(expanded.len(), || codec::decode::<VoteList>(&expanded)) == Ok(votes));
}

#[test]
fn similar_sets_of_an_answer_list_cost_their_bytes() {
    let bytes = codec::encode(&build_unsigned_answers(build_similar_sets()));
    let reencode = || codec::encode(&codec::decode::<AnswerList>(&bytes).unwrap());
    assert!(limit_work(bytes.len(), reencode) == bytes);
}

#[test]
fn repeated_set_costs_one_byte_more_than_an_empty_one() {
    let build_largest = || (0..4096).step_by(2).collect::<IndexSet>();
    let votes = build_votes((0..256).map(|_| build_largest()));
    let empty_length = codec::encode(&build_votes((0..256).map(|_| IndexSet::default()))).len();
    let set_length = codec::encode(&build_largest()).len();
    assert_eq!(codec::encode(&votes).len(), empty_length + (set_length - 1) + 255);
    assert_eq!(votes.encode_expanded().len(), empty_length + 256 * (set_length - 1));
}

proptest! {
    #[test]
    fn list_survives_both_forms_and_certifies_what_a_quorum_accepts(
        sets in collection::vec(collection::btree_set(0..40usize, 0..40), 4),
        choices in collection::vec(0..6usize, 0..9),
        leaf_count in 0..45u16,
    ) {
        let get_set = |choice: &usize| sets.get(*choice).cloned().unwrap_or_default();
        let refused: Vec<BTreeSet<usize>> = choices.iter().map(get_set).collect();
        let votes = build_votes(refused.iter().map(|set| set.iter().copied().collect()));
        prop_assert_eq!(&codec::decode::<VoteList>(&codec::encode(&votes))?, &votes);
        prop_assert_eq!(&codec::decode::<VoteList>(&votes.encode_expanded())?, &votes);

        let is_certified = |index: &usize| refused.iter().filter(|set| !set.contains(index)).count() >= 3;
        let expected: IndexSet = (0..leaf_count.into()).filter(is_certified).collect();
        let network = TestNetwork::new(4, &[]).network;
        prop_assert_eq!(get_certified_indexes(network.get_committee(), leaf_count, &votes), expected);
        for (vote, set) in votes.iter().zip(&refused) {
            prop_assert!((0..45).all(|index| vote.body.refused.contains(index) == set.contains(&index)));
        }
    }
}
