//! Writes log lines without letting a stalled reader block the process.
//!
//! A caller waits briefly for its line, so that the last line before an exit or an abort needs no flush.

use std::{
    io::{self, Write},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, RecvTimeoutError, Sender, SyncSender},
    },
    thread,
    time::Duration,
};

const MAX_QUEUED_LINES: usize = 1024;
/// After this, nobody waits until the queue has been empty.
const WRITE_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub struct LogWriter {
    /// Each line with a sender that is dropped once the line is written.
    lines: SyncSender<(Vec<u8>, Sender<()>)>,
    is_stalled: Arc<AtomicBool>,
}

impl LogWriter {
    pub fn start(mut output: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, queue) = mpsc::sync_channel(MAX_QUEUED_LINES);
        let writer = Self { lines, is_stalled: Arc::default() };
        let is_stalled = writer.is_stalled.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            for first in &queue {
                for (line, _written) in [first].into_iter().chain(queue.try_iter()) {
                    output.write_all(&line).ok();
                }
                is_stalled.store(false, Ordering::Relaxed);
            }
        })?;
        Ok(writer)
    }
}

impl Write for LogWriter {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let (sender, written) = mpsc::channel();
        if self.lines.try_send((line.to_vec(), sender)).is_err() {
            metrics::counter!("quorumpay_dropped_log_lines_total").increment(1);
        } else if !self.is_stalled.load(Ordering::Relaxed)
            && written.recv_timeout(WRITE_TIMEOUT) == Err(RecvTimeoutError::Timeout)
        {
            self.is_stalled.store(true, Ordering::Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_pipe_blocks_no_caller_and_loses_only_lines_beyond_the_queue() {
        let (reader, pipe) = io::pipe().unwrap();
        let mut writer = LogWriter::start(pipe).unwrap();
        let lines =
            Vec::from_iter((0..10 * MAX_QUEUED_LINES).map(|index| format!("{index:999}\n")));
        lines.iter().for_each(|line| writer.write_all(line.as_bytes()).unwrap());
        drop(writer);
        let output = io::read_to_string(reader).unwrap();
        assert!(output.starts_with(&lines[..MAX_QUEUED_LINES].concat()));
        assert!(output.lines().count() < lines.len());
    }
}
