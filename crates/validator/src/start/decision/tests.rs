use super::{Generation::Numbered, *};

const RECORD_COUNT: u64 = 10;

fn create_defect(directory: Directory, reason: &str) -> Defect {
    Defect { directory, reason: reason.into() }
}

fn create_loss<T>(directory: Directory, reason: &str) -> Result<T, OpenError> {
    Err(create_defect(directory, reason).into())
}

/// Returns a log that matches the watermark, with the result of condition e for each generation of the archives.
fn create_log(fits_archives: [bool; 2]) -> Result<LogFacts, OpenError> {
    let check_archives =
        |fits| if fits { Ok(()) } else { create_loss(Directory::Archive, "short") };
    Ok(LogFacts {
        record_count: RECORD_COUNT,
        archive_checks: fits_archives.map(check_archives).into(),
    })
}

fn create_archives(number: u32, min_record_count: u64) -> ArchiveFacts {
    ArchiveFacts { generation: Numbered(number), is_pending: number > 0, min_record_count }
}

fn create_facts(logs: [Result<LogFacts, OpenError>; 2], min_counts: [u64; 2]) -> Facts {
    let logs = (0..).map(Numbered).zip(logs).collect();
    let archives = (0..).zip(min_counts).map(|(number, count)| create_archives(number, count));
    let files = Ok(FileFacts { logs, archives: archives.collect() });
    Facts { files, has_pending_restore: false, is_repair_tried: true }
}

#[test]
fn oldest_intact_file_set_resumes_before_any_revert_or_repair() {
    for mask in 1..16_u32 {
        let is_intact = |index: u32| mask & (1 << index) != 0;
        let logs = [[0, 1], [2, 3]].map(|indexes| create_log(indexes.map(is_intact)));
        let mut facts = create_facts(logs, [0, 0]);
        (facts.has_pending_restore, facts.is_repair_tried) = (true, false);
        let index = mask.trailing_zeros();
        let files = FileSet { log: Numbered(index / 2), archives: create_archives(index % 2, 0) };
        for loss_policy in [LossPolicy::Refuse, LossPolicy::Recover] {
            assert_eq!(decide_start(&facts, loss_policy), Decision::Resume(files), "{mask:04b}");
        }
    }
}

#[test]
fn log_resumes_only_with_the_record_count_of_its_archives() {
    let longer = RECORD_COUNT + 1;
    for (min_counts, expected) in [
        ([RECORD_COUNT, longer], Some(Numbered(0))),
        ([longer, RECORD_COUNT], Some(Numbered(1))),
        ([longer, longer], None),
    ] {
        let facts = create_facts([[true; 2]; 2].map(create_log), min_counts);
        let actual = match decide_start(&facts, LossPolicy::Refuse) {
            Decision::Resume(files) => Some(files.archives.generation),
            _ => None,
        };
        assert_eq!(actual, expected, "{min_counts:?}");
    }
}

#[test]
fn error_that_is_no_loss_exits_unless_an_older_file_set_is_intact() {
    let create_facts =
        |fits| create_facts([create_log([false, fits]), Err(OpenError::UnknownKey)], [0, 0]);
    assert!(matches!(decide_start(&create_facts(true), LossPolicy::Recover), Decision::Resume(_)));

    let facts = create_facts(false);
    let Decision::Exit(indexes) = decide_start(&facts, LossPolicy::Recover) else {
        panic!("expected `Decision::Exit`")
    };
    assert!(matches!(facts.into_error(indexes), OpenError::UnknownKey));
}

#[test]
fn loss_is_reverted_and_repaired_before_a_standby_or_a_recovery() {
    let logs = [create_log([false; 2]), create_loss(Directory::Data, "lost")];
    let mut facts = create_facts(logs, [0, 0]);
    let defect = || create_defect(Directory::Data, "lost; the retained log cannot return: short");
    for (has_pending_restore, is_repair_tried, loss_policy, expected) in [
        (true, false, LossPolicy::Recover, Decision::RevertRestore),
        (false, false, LossPolicy::Recover, Decision::TryRepair(defect())),
        (false, true, LossPolicy::Refuse, Decision::Standby(defect())),
        (false, true, LossPolicy::Recover, Decision::Recover(defect())),
    ] {
        (facts.has_pending_restore, facts.is_repair_tried) = (has_pending_restore, is_repair_tried);
        assert_eq!(decide_start(&facts, loss_policy), expected);
    }
}

#[test]
fn corrupt_record_counts_are_a_defect() {
    let files = create_loss(Directory::Data, "corrupt");
    let facts = Facts { files, has_pending_restore: false, is_repair_tried: true };
    let expected = Decision::Standby(create_defect(Directory::Data, "corrupt"));
    assert_eq!(decide_start(&facts, LossPolicy::Refuse), expected);
}
