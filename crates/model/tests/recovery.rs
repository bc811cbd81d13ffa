//! With all rules no execution certifies both transfers. Without any one rule, some execution does.

use std::num::NonZeroUsize;

use quorumpay_model::{
    Config, ConfigError, Outcome, Protocol, Replay, Rule, Search, check_model, invariant,
};

fn build_config(validator_count: usize, max_loss_count: u8, max_restart_count: u8) -> Config {
    Config { validator_count, max_loss_count, max_restart_count, ..Config::WITHOUT_FAULTS }
}

const MISPLACED_LOG: Config = Config { max_misplacement_count: 1, ..Config::WITHOUT_FAULTS };
/// The validator can move to a replacement host, recover and vote there, and move back.
const REPLACEMENT_HOST: Config = Config { max_switch_count: 2, ..MISPLACED_LOG };
const OLD_WATERMARK: Config =
    Config { max_loss_count: 1, restores_watermarks: true, ..MISPLACED_LOG };

fn check_config(config: Config, search: Search) -> Outcome {
    check_model(Protocol::new(config).unwrap(), search, NonZeroUsize::MIN)
}

fn assert_safe(config: Config) {
    let thread_count =
        NonZeroUsize::new(if config.max_misplacement_count > 0 { 4 } else { 1 }).unwrap();
    let outcome = check_model(Protocol::new(config).unwrap(), Search::DepthFirst, thread_count);
    assert_eq!(outcome.counterexample, None);
    assert_eq!(outcome.unreached_properties, [""; 0]);
}

/// Finds a counterexample without `rule`, and checks that the complete protocol refuses it.
fn assert_rule_is_needed(rule: Rule, config: Config) {
    let weakened = Config { removed_rule: Some(rule), ..config };
    let trace =
        check_config(weakened, Search::BreadthFirst).counterexample.expect("counterexample");
    let replay_trace = |config| Protocol::new(config).unwrap().replay_trace(&trace);

    assert_eq!(replay_trace(weakened), Replay::Completed { certificate_count: 2 });
    let replay = replay_trace(Config { all_actions: true, ..config });
    assert!(matches!(replay, Replay::Refused(_)), "{replay:?} for {trace:#?}");
}

#[test]
fn four_validators_are_safe_with_three_losses_and_two_restarts() {
    assert_safe(build_config(4, 3, 2));
}

#[test]
fn four_validators_are_safe_with_two_losses_and_all_actions() {
    assert_safe(Config { all_actions: true, ..build_config(4, 2, 0) });
}

#[test]
fn five_and_six_validators_are_safe_with_two_losses() {
    assert_safe(build_config(5, 2, 0));
    assert_safe(build_config(6, 2, 0));
}

#[test]
fn seven_validators_are_safe_with_two_losses_and_one_restart() {
    assert_safe(build_config(7, 2, 1));
}

#[test]
fn votes_must_be_compatible() {
    assert_rule_is_needed(Rule::CompatibleVotes, build_config(4, 1, 0));
}

#[test]
fn watermark_must_cover_reports() {
    assert_rule_is_needed(Rule::WatermarkCoversReports, build_config(4, 2, 0));
}

#[test]
fn recovery_must_catch_up_to_reports() {
    assert_rule_is_needed(Rule::CatchUp, build_config(4, 1, 0));
}

#[test]
fn recovery_must_adopt_views() {
    assert_rule_is_needed(Rule::AdoptViews, build_config(4, 2, 0));
}

#[test]
fn reports_must_be_compatible() {
    assert_rule_is_needed(Rule::CompatibleReports, build_config(7, 2, 0));
}

#[test]
fn status_sources_must_be_active() {
    assert_rule_is_needed(Rule::ActiveStatusSources, build_config(4, 3, 0));
}

#[test]
fn reporters_must_be_active() {
    assert_rule_is_needed(Rule::ActiveReporters, build_config(4, 2, 0));
}

#[test]
fn conflicts_must_be_reported() {
    assert_rule_is_needed(Rule::ReportConflicts, build_config(4, 2, 0));
}

#[test]
fn report_pages_must_share_one_incarnation() {
    assert_rule_is_needed(Rule::SingleIncarnationReports, build_config(7, 2, 0));
}

#[test]
fn higher_own_incarnation_must_not_be_adopted() {
    assert_rule_is_needed(Rule::RejectHigherOwnIncarnation, build_config(4, 2, 2));
}

#[test]
fn returning_log_is_safe_with_a_replacement_host() {
    assert_safe(Config { max_restart_count: 1, ..REPLACEMENT_HOST });
}

#[test]
fn returning_logs_are_safe_with_a_disk_loss() {
    assert_safe(Config { max_misplacement_count: 2, ..build_config(4, 1, 0) });
    assert_safe(Config { max_misplacement_count: 1, ..build_config(7, 1, 0) });
}

#[test]
fn old_watermark_beside_an_empty_disk_is_safe() {
    for range_length in [3, 4, 9] {
        assert_safe(Config { range_length, ..OLD_WATERMARK });
    }
}

#[test]
fn abandoned_announcements_are_reached_and_safe_with_resumption() {
    assert_safe(Config { max_restart_count: 3, ..MISPLACED_LOG });
    assert_safe(Config { restores_watermarks: true, ..build_config(4, 2, 1) });
    assert_safe(Config { max_switch_count: 1, ..build_config(4, 1, 2) });
    assert_safe(Config { max_switch_count: 2, ..build_config(4, 0, 3) });
}

#[test]
fn recovery_must_add_two_to_the_confirmed_incarnation() {
    assert_rule_is_needed(Rule::IncrementTwice, OLD_WATERMARK);
}

#[test]
fn incarnation_must_be_confirmed_before_its_successor_is_recorded() {
    let config = Config { max_restart_count: 1, ..OLD_WATERMARK };
    assert_rule_is_needed(Rule::ConfirmBeforeIncrement, config);
}

#[test]
fn wrong_paths_beside_a_lost_disk_cause_no_permanent_halt() {
    let config = Config {
        max_misplacement_count: 2,
        range_length: 9,
        checks_progress: true,
        ..build_config(4, 1, 0)
    };
    assert_safe(config);
    let weakened = Config { removed_rule: Some(Rule::RecordAnnouncements), ..config };
    let outcome = check_config(weakened, Search::BreadthFirst);
    assert_eq!(outcome.violated_invariant, Some(invariant::PROGRESS));
}

#[test]
fn recovery_must_replace_the_watermark() {
    assert_rule_is_needed(Rule::ReplaceWatermark, MISPLACED_LOG);
}

#[test]
fn new_range_must_get_new_reports() {
    assert_rule_is_needed(Rule::ReportsAfterRange, Config { max_loss_count: 1, ..MISPLACED_LOG });
}

#[test]
fn watermark_must_name_a_returning_log() {
    assert_rule_is_needed(Rule::WatermarkNamesLog, MISPLACED_LOG);
}

/// Two replaced hosts are started together. One becomes active, and hides an incarnation of v2.
#[test]
fn reports_must_precede_the_choice_of_a_range() {
    use quorumpay_model::{Action::*, Scenario};
    let [a, b] = Scenario::default().list_requests()[..] else { panic!("expected two transfers") };
    let start_recovery =
        |validator, source| [Status { validator, source }, Announce { validator, incarnation: 3 }];
    let finish_recovery = |validator| {
        let [first, second] =
            [1, 2].map(|offset| Report { validator, reporter: (validator + offset) % 3 });
        [first, second, Finish { validator }]
    };
    let pass_check = |validator, incarnation| {
        [Status { validator, source: 1 - validator }, Resume { validator, incarnation }]
    };
    let switches = [0, 1].map(|validator| SwitchHost { validator });
    let trace = [
        &switches[..1],
        &start_recovery(0, 2),
        &finish_recovery(0),
        &switches[1..],
        &start_recovery(1, 2),
        &finish_recovery(1),
        &[LoseDisk { validator: 2 }],
        &start_recovery(2, 0),
        &finish_recovery(2),
        &[Vote { validator: 2, request: a }, LoseDisk { validator: 2 }],
        &switches,
        &pass_check(1, 0),
        &start_recovery(2, 1),
        &switches,
        &pass_check(0, 3),
        &pass_check(1, 3),
        &finish_recovery(2),
        &[(0, a), (1, b), (2, b)].map(|(validator, request)| Vote { validator, request }),
    ]
    .concat();
    let config = Config { max_switch_count: 6, max_replacement_count: 2, ..build_config(4, 2, 0) };
    let weakened = Config { removed_rule: Some(Rule::ReportsBeforeRange), ..config };
    let replay_trace = |config| Protocol::new(config).unwrap().replay_trace(&trace);

    assert_eq!(replay_trace(weakened), Replay::Completed { certificate_count: 2 });
    assert!(matches!(replay_trace(config), Replay::Refused(_)));
}

#[test]
fn two_replaced_hosts_that_start_together_are_safe() {
    assert_safe(Config { max_switch_count: 4, max_replacement_count: 2, ..Config::WITHOUT_FAULTS });
}

#[test]
fn evidence_must_be_compared_before_the_incarnation_is_raised() {
    assert_rule_is_needed(Rule::EvidenceBeforeRaise, MISPLACED_LOG);
}

/// The replacement's incarnation fences the old host's votes, but not its statuses.
#[test]
fn every_higher_announcement_must_be_a_recorded_one() {
    let config = Config { max_switch_count: 3, ..build_config(4, 2, 0) };
    assert_rule_is_needed(Rule::OnlyRecordedAnnouncements, config);
}

#[test]
fn attempt_without_the_current_watermark_must_start_a_new_range() {
    assert_rule_is_needed(Rule::ExclusiveRanges, REPLACEMENT_HOST);
    assert_rule_is_needed(Rule::ExclusiveRanges, Config { max_loss_count: 1, ..MISPLACED_LOG });
}

#[test]
fn announcement_outside_the_watermarks_range_must_not_be_recorded() {
    assert_rule_is_needed(Rule::RecordOnlyOwnRange, REPLACEMENT_HOST);
}

#[test]
fn log_cannot_resume_unless_announcements_are_recorded() {
    let config = Config { removed_rule: Some(Rule::RecordAnnouncements), ..MISPLACED_LOG };
    assert_eq!(
        check_config(config, Search::DepthFirst).unreached_properties,
        ["a log can resume after another validator has recorded an announcement"]
    );
}

#[test]
fn check_without_losses_reports_unreached_recovery() {
    let outcome = check_config(build_config(4, 0, 0), Search::DepthFirst);
    assert!(outcome.unreached_properties.contains(&"a recovery completes"));
    assert!(!outcome.unreached_properties.contains(&"a certificate forms"));
}

#[test]
fn unrepresentable_configs_are_rejected() {
    let get_error = |config| Protocol::new(config).unwrap_err();
    assert_eq!(get_error(build_config(3, 1, 0)), ConfigError::ValidatorCount(3));
    assert_eq!(get_error(build_config(8, 1, 0)), ConfigError::ValidatorCount(8));
    assert_eq!(get_error(build_config(4, 80, 6)), ConfigError::AttemptCount(86));
}
