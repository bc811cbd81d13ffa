//! Types that keep outputs inside the process until the state that they depend on is durable.

use super::CommitPosition;

/// Outputs that depend on state that is not yet durable. Only [`Log::commit`](super::Log::commit)
/// gives access to them.
///
/// ```compile_fail,E0616
/// let vote = quorumpay_storage::Uncommitted::new("vote").0;
/// ```
#[derive(Default)]
#[must_use = "the outputs are released only by a commit"]
pub struct Uncommitted<T>(T);

impl<T> Uncommitted<T> {
    /// Withholds `outputs` until a commit.
    pub fn new(outputs: T) -> Self {
        Self(outputs)
    }

    pub(super) fn mark_durable(self, position: CommitPosition) -> Durable<T> {
        Durable { outputs: self.0, position }
    }
}

impl<T> Uncommitted<Vec<T>> {
    /// Withholds one more output.
    pub fn push(&mut self, output: T) {
        self.0.push(output);
    }

    /// Moves the outputs of `later` behind these, to merge two groups into one commit.
    pub fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    /// Returns the number of withheld outputs.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether no output is withheld.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Outputs whose commit is durable in both the log and the watermark. Only
/// [`Log::commit`](super::Log::commit) constructs this type.
#[derive(Debug)]
pub struct Durable<T> {
    outputs: T,
    position: CommitPosition,
}

impl<T> Durable<T> {
    /// Returns the position just after the commit.
    pub fn get_position(&self) -> CommitPosition {
        self.position
    }

    /// Returns the outputs, which may now leave the process.
    pub fn into_inner(self) -> T {
        self.outputs
    }
}
