//! The answers to one proposal, without those that a recovery of their signer has fenced.

use quorumpay_protocol::{Committee, proposal::AcceptorReport};

/// Adds the verified `answer` of one validator to `answers`, which stay compatible, and whose merger is `report`. Of
/// two incompatible answers, it drops the fenced one, or else the one whose view has no proof.
pub fn add_answer(
    committee: &Committee,
    answers: &mut Vec<AcceptorReport>,
    report: &mut AcceptorReport,
    answer: AcceptorReport,
) {
    // It returns `None` if `first` makes no claim that `second` is fenced.
    let verify_claim = |first: &AcceptorReport, second: &AcceptorReport| {
        let state = &second.states[0];
        first.states[0].is_fencing(state).then(|| {
            let announcement = first.announcements.iter().find(|each| each.signer == state.signer);
            announcement.is_some_and(|each| {
                each.body > state.body.get_incarnation(state.signer) && each.verify(committee, &())
            })
        })
    };
    let (earlier_count, mut is_valid) = (answers.len(), true);
    answers.retain(|earlier| {
        if !is_valid {
            return true;
        }
        let (fences_earlier, fences_answer) =
            (verify_claim(&answer, earlier), verify_claim(earlier, &answer));
        is_valid = fences_earlier != Some(false) && fences_answer != Some(true);
        fences_earlier != Some(true) && fences_answer != Some(false)
    });
    if answers.len() < earlier_count {
        *report = AcceptorReport::default();
        answers.iter().for_each(|each| report.merge_report(each.clone()));
    }
    if is_valid {
        report.merge_report(answer.clone());
        answers.push(answer);
    }
}
