//! The queue of the state machine's task.

use tokio::sync::mpsc;

use crate::Event;

#[expect(clippy::large_enum_variant, reason = "nearly every input is an event")]
pub enum Input {
    Event(Event),
    /// Asks for the next chunk of the snapshot in progress.
    ContinueSnapshot,
    Stop,
}

pub type Inbox = mpsc::Sender<Input>;
