use super::*;

const RECORD_COUNT: u64 = 10;

fn create_defect(directory: Directory, reason: &str) -> Defect {
    Defect { directory, reason: reason.into() }
}

fn create_loss<T>(directory: Directory, reason: &str) -> Result<T, OpenError> {
    Err(create_defect(directory, reason).into())
}

/// Returns a log that matches the watermark, with the result of condition e for each version of the archives.
fn create_log(fits_present: bool, fits_retained: Option<bool>) -> Result<LogFacts, OpenError> {
    let check_archives =
        |fits| if fits { Ok(()) } else { create_loss(Directory::Archive, "short") };
    let archives = Versions { present: fits_present, retained: fits_retained };
    Ok(LogFacts {
        record_count: RECORD_COUNT,
        archives: archives.map_values(|fits| check_archives(*fits)),
    })
}

fn create_facts(
    counts: RecordCounts,
    present: Result<LogFacts, OpenError>,
    retained: Option<Result<LogFacts, OpenError>>,
) -> Facts {
    let files = Ok(FileFacts { counts, logs: Versions { present, retained } });
    Facts { files, has_pending_restore: false, is_repair_tried: true }
}

#[test]
fn first_intact_file_set_resumes_before_any_revert_or_repair() {
    for mask in 1..16_u8 {
        let is_intact = |index: u8| mask & (1 << index) != 0;
        let present = create_log(is_intact(3), Some(is_intact(2)));
        let retained = create_log(is_intact(1), Some(is_intact(0)));
        let mut facts = create_facts(RecordCounts::default(), present, Some(retained));
        (facts.has_pending_restore, facts.is_repair_tried) = (true, false);
        let order =
            [(Retained, Retained), (Retained, Present), (Present, Retained), (Present, Present)];
        let (log, archives) = order[mask.trailing_zeros() as usize];
        for loss_policy in [LossPolicy::Refuse, LossPolicy::Recover] {
            let expected = Decision::Resume(FileSet { log, archives });
            assert_eq!(decide_start(&facts, loss_policy), expected, "mask {mask:04b}");
        }
    }
}

#[test]
fn undone_restore_prefers_the_present_archives_unless_a_log_is_retained() {
    let counts = RecordCounts { after_undo: Some(RECORD_COUNT), ..RecordCounts::default() };
    for (fits_present, retained, archives) in [
        (true, None, Present),
        (false, None, Retained),
        (true, Some(create_loss(Directory::Data, "lost")), Retained),
    ] {
        let facts = create_facts(counts, create_log(fits_present, Some(true)), retained);
        let expected = Decision::Resume(FileSet { log: Present, archives });
        assert_eq!(decide_start(&facts, LossPolicy::Refuse), expected);
    }
}

#[test]
fn log_resumes_only_with_the_record_count_of_its_archives() {
    let longer = RECORD_COUNT + 1;
    for (original, after_undo, rebuilt, archives, expects_resume) in [
        (RECORD_COUNT, None, Some(RECORD_COUNT), Present, true),
        (longer, None, None, Present, false),
        (0, None, Some(longer), Present, false),
        (0, Some(longer), None, Present, false),
        (longer, Some(RECORD_COUNT), None, Present, true),
        (RECORD_COUNT, Some(longer), Some(longer), Retained, true),
        (longer, Some(0), None, Retained, false),
    ] {
        let log = create_log(archives == Present, Some(archives == Retained));
        let facts = create_facts(RecordCounts { original, after_undo, rebuilt }, log, None);
        let actual = decide_start(&facts, LossPolicy::Refuse);
        let is_resumed = matches!(actual, Decision::Resume(_));
        assert_eq!(is_resumed, expects_resume, "{original}, {after_undo:?}, {rebuilt:?}");
    }
}

#[test]
fn error_that_is_no_loss_exits_unless_an_earlier_file_set_is_intact() {
    let create_facts = |fits_retained| {
        let retained = create_log(false, Some(fits_retained));
        create_facts(RecordCounts::default(), Err(OpenError::UnknownKey), Some(retained))
    };
    let actual = decide_start(&create_facts(true), LossPolicy::Recover);
    assert_eq!(actual, Decision::Resume(FileSet { log: Retained, archives: Retained }));

    let facts = create_facts(false);
    let Decision::Exit(files) = decide_start(&facts, LossPolicy::Recover) else {
        panic!("expected `Decision::Exit`")
    };
    assert!(matches!(facts.into_error(files), OpenError::UnknownKey));
}

#[test]
fn loss_is_reverted_and_repaired_before_a_standby_or_a_recovery() {
    let present = create_loss(Directory::Data, "lost");
    let mut facts = create_facts(RecordCounts::default(), present, Some(create_log(false, None)));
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
fn corrupt_record_counts_are_a_defect_of_the_present_file_set() {
    let files = create_loss(Directory::Data, "corrupt");
    let facts = Facts { files, has_pending_restore: false, is_repair_tried: true };
    let expected = Decision::Standby(create_defect(Directory::Data, "corrupt"));
    assert_eq!(decide_start(&facts, LossPolicy::Refuse), expected);
}
