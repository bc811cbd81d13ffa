//! The reader's choice of indexers and cursors, over scripted connections.

use std::collections::VecDeque;

use futures::FutureExt;
use parking_lot::Mutex;

use super::*;

const NOW_MS: u64 = 1_000_000;
const LATE_START_SUFFIX: &str = "-late";

/// A connection delivers its events, and then fails. One without events is refused.
#[derive(Default)]
struct ScriptedSource {
    connections: Mutex<VecDeque<Vec<FeedEvent>>>,
    /// The indexer and the cursor of each request.
    requests: Mutex<Vec<(usize, Option<String>)>>,
    time: Mutex<Duration>,
    /// Whether a failure is a statement that the cursor has expired, which is also the error's value.
    is_expired: bool,
}

impl FeedSource for ScriptedSource {
    type Stream = VecDeque<FeedEvent>;
    type Error = bool;

    fn count_indexers(&self) -> usize {
        2
    }

    async fn open_stream(
        &self,
        index: usize,
        request: &StreamRequest,
    ) -> Result<Self::Stream, bool> {
        self.requests.lock().push((index, request.cursor.clone()));
        self.connections.lock().pop_front().map(VecDeque::from).ok_or(self.is_expired)
    }

    async fn read_event(&self, stream: &mut Self::Stream) -> Result<Option<FeedEvent>, bool> {
        stream.pop_front().map(Some).ok_or(self.is_expired)
    }

    fn is_not_retained(error: &bool) -> bool {
        *error
    }

    fn get_time(&self) -> Duration {
        *self.time.lock()
    }

    fn get_unix_time(&self) -> Duration {
        Duration::from_millis(NOW_MS)
    }

    async fn sleep_until(&self, _: Duration) {}
}

fn build_cursor(next: u64, complete_time_ms: u64) -> String {
    StreamCursor { next, complete_time_ms, ..Default::default() }.encode(None)
}

fn build_event(next: u64, complete_time_ms: u64) -> FeedEvent {
    FeedEvent {
        payments: Vec::new(),
        certificate_files: Vec::new(),
        cursor: build_cursor(next, complete_time_ms),
        is_current: true,
        has_missing_credits: false,
        has_expired_credits: false,
    }
}

fn create_reader(
    cursor: Option<String>,
    connections: Vec<Vec<FeedEvent>>,
) -> FailoverReader<ScriptedSource> {
    let source =
        ScriptedSource { connections: Mutex::new(connections.into()), ..Default::default() };
    FailoverReader::from_source(source, StreamRequest { cursor, ..Default::default() })
}

fn read_events(reader: &mut FailoverReader<ScriptedSource>, count: usize) -> Vec<FeedEvent> {
    (0..count).map(|_| reader.read_event().now_or_never().unwrap().unwrap()).collect()
}

#[test]
fn ended_stream_continues_at_its_indexer_and_a_return_uses_its_own_cursor() {
    let connections = vec![
        vec![build_event(10, 0), build_event(11, 0)],
        vec![],
        vec![build_event(20, 0)],
        vec![build_event(12, 0)],
        vec![build_event(21, 5)],
        vec![build_event(13, 5)],
    ];
    let mut reader = create_reader(None, connections);
    read_events(&mut reader, 6);
    let expected = [(0, 11, 0), (1, 11, 0), (0, 11, 0), (1, 20, 0), (0, 21, 5)]
        .map(|(index, next, time_ms)| (index, Some(build_cursor(next, time_ms))));
    assert_eq!(reader.source.requests.lock()[1..], expected);
}

#[test]
fn cursor_time_neither_falls_nor_passes_the_present() {
    let events = vec![build_event(1, 0), build_event(2, 500), build_event(3, u64::MAX)];
    for (stored_time_ms, expected) in [(100, 100), (u64::MAX, 0)] {
        let mut reader = create_reader(Some(build_cursor(0, stored_time_ms)), vec![events.clone()]);
        let actual =
            Vec::from_iter(read_events(&mut reader, 3).into_iter().map(|each| each.cursor));
        assert_eq!(
            actual,
            [build_cursor(1, expected), build_cursor(2, 500), build_cursor(3, NOW_MS)]
        );
    }
}

#[test]
fn missing_credits_are_sought_at_the_other_indexer_at_growing_intervals() {
    let events = vec![FeedEvent { has_missing_credits: true, ..build_event(1, 0) }; 100];
    let mut reader = create_reader(None, vec![events; 10]);
    let mut change_times_s = Vec::new();
    for time_s in 0..20 {
        *reader.source.time.lock() = Duration::from_secs(time_s);
        read_events(&mut reader, 1);
        change_times_s.extend(reader.is_leaving.then_some(time_s));
    }
    assert_eq!(change_times_s, [0, 1, 3, 7, 15]);
    assert_eq!(reader.source.requests.lock()[1], (1, Some(build_cursor(1, 0))));
}

#[test]
fn start_after_expired_credits_is_repeated_at_the_first_indexer_across_a_restart() {
    let late = FeedEvent { has_expired_credits: true, ..build_event(7, 900) };
    let event =
        read_events(&mut create_reader(None, vec![vec![], vec![late.clone()]]), 1).remove(0);
    assert!(event.has_missing_credits);

    // The first indexer refuses the first cursor, as after the expiry of a later credit, and accepts the second.
    let connections = vec![
        vec![build_event(2, 0)],
        vec![],
        vec![build_event(8, 950)],
        vec![build_event(1, 950)],
        vec![build_event(9, 950)],
    ];
    let mut reader = create_reader(Some(event.cursor), connections);
    let events = read_events(&mut reader, 2);
    let [first, second] = [late.cursor.clone(), build_cursor(8, 950)].map(Some);
    assert_eq!(
        *reader.source.requests.lock(),
        [(0, None), (0, first.clone()), (1, first), (0, None), (0, second)]
    );
    assert!(events[0].has_missing_credits && !events[1].has_missing_credits);
    assert_eq!(events[1].cursor, build_cursor(1, 950));

    // The first indexer's own retention defines `oldest`.
    assert!(!read_events(&mut create_reader(None, vec![vec![late]]), 1)[0].has_missing_credits);
}

#[test]
fn late_cursor_outlasts_a_gap_at_the_first_indexer() {
    let build_late = |next, time_ms| build_cursor(next, time_ms) + LATE_START_SUFFIX;
    let build_gap_event = |next| FeedEvent { has_missing_credits: true, ..build_event(next, 0) };
    let connections = vec![
        vec![build_gap_event(1)],
        vec![build_gap_event(9)],
        vec![build_event(8, 950)],
        // The gap is filled, and the stream then reaches that time.
        vec![build_event(2, 0), build_event(3, 950)],
    ];
    let mut reader = create_reader(Some(build_late(7, 900)), connections);
    let events = [0, 1, 3, 7].map(|time_s| {
        *reader.source.time.lock() = Duration::from_secs(time_s);
        let event = read_events(&mut reader, 1).remove(0);
        (event.cursor, event.has_missing_credits)
    });
    let expected = [
        (build_late(7, 900) + &build_cursor(1, 0), true),
        (build_late(8, 950) + &build_cursor(1, 0), true),
        (build_late(8, 950) + &build_cursor(2, 0), false),
        (build_cursor(3, 950), false),
    ];
    assert_eq!(events, expected);
    let late = Some(build_cursor(7, 900));
    assert_eq!(
        *reader.source.requests.lock(),
        [(0, None), (0, late.clone()), (1, late), (0, Some(build_cursor(1, 0)))]
    );
}

#[test]
fn late_cursor_is_presented_only_after_the_stream_from_oldest_has_started() {
    let cursor = build_cursor(7, 900);
    let connections = vec![vec![], vec![build_event(8, 950)]];
    let mut reader = create_reader(Some(cursor.clone() + LATE_START_SUFFIX), connections);
    read_events(&mut reader, 1);
    assert_eq!(*reader.source.requests.lock(), [(0, None), (1, Some(cursor))]);
}

#[test]
fn late_feed_resumes_at_a_first_indexer_with_a_permanent_gap_or_without_a_complete_time() {
    for has_missing_credits in [true, false] {
        let late = build_cursor(7, 900) + LATE_START_SUFFIX;
        let build_first_event = |next| FeedEvent { has_missing_credits, ..build_event(next, 0) };
        // The stream from `oldest`, and the check of the late cursor.
        let mut connections = vec![vec![build_first_event(1)], vec![build_first_event(9)]];
        // The second indexer refuses each request, and the first continues.
        connections.extend((10..20).flat_map(|next| [vec![], vec![build_first_event(next)]]));
        let last = read_events(&mut create_reader(Some(late), connections), 11).remove(10);
        assert_eq!(last.has_missing_credits, has_missing_credits);

        // After a restart, both indexers are down for one round.
        let connections = vec![vec![], vec![], vec![build_first_event(20)]];
        let mut reader = create_reader(Some(last.cursor), connections);
        assert!(reader.read_event().now_or_never().unwrap().is_err());
        read_events(&mut reader, 1);
        let [first, shared] = [build_cursor(19, 0), build_cursor(7, 900)].map(Some);
        assert_eq!(*reader.source.requests.lock(), [(0, first.clone()), (1, shared), (0, first)]);
    }
}

#[test]
fn late_feed_starts_from_oldest_again_if_the_cursor_of_the_first_indexer_has_expired() {
    let (shared, first) = (build_cursor(7, 900), build_cursor(1, 0));
    let connections = vec![vec![], vec![build_event(5, 0)], vec![build_event(9, 900)]];
    let mut reader = create_reader(Some(format!("{shared}-late{first}")), connections);
    reader.source.is_expired = true;
    let cursor = read_events(&mut reader, 1).remove(0).cursor;
    assert_eq!(cursor, format!("{shared}-late{}", build_cursor(5, 0)));
    assert_eq!(*reader.source.requests.lock(), [(0, Some(first)), (0, None), (0, Some(shared))]);
}
