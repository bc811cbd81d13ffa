//! Performs a validator's effects in the caller's thread, instead of the server's threads.

use std::time::Duration;

use quorumpay_storage::StorageError;
use quorumpay_validator::{
    Action, Effect, Event, Maintenance, RoutedResponse, SnapshotRequest, Validator,
    ValidatorComponents,
};

/// Does all the work that is due at `now`, and returns the replies.
pub fn run_until_idle(
    components: &mut ValidatorComponents,
    now: Duration,
) -> Result<Vec<RoutedResponse>, StorageError> {
    let ValidatorComponents { validator, store, maintenance, .. } = components;
    let mut replies = Vec::new();
    for event in maintenance.check_free_space()? {
        validator.handle_event(now, event);
    }
    loop {
        let actions = match validator.poll_effect(now) {
            Some(Effect::Action(action)) => vec![action],
            Some(Effect::Commit(commit)) => {
                let committed = store.commit(commit)?;
                validator.handle_event(now, Event::Committed);
                if let Some(request) = committed.snapshot {
                    write_snapshot(validator, maintenance, now, request)?;
                }
                committed.actions
            }
            None if validator.run_step(now) => continue,
            None => return Ok(replies),
        };
        for action in actions {
            match action {
                Action::Reply(reply) => replies.push(reply),
                Action::Job(job) => validator.handle_event(now, Event::Completed(job.run())),
            }
        }
    }
}

/// Writes the whole snapshot that a commit has started.
pub fn write_snapshot(
    validator: &mut Validator,
    maintenance: &mut Maintenance,
    now: Duration,
    request: SnapshotRequest,
) -> Result<(), StorageError> {
    maintenance.start_snapshot(request)?;
    while let Some(chunk) = validator.continue_snapshot(maintenance.get_base_row_count()) {
        maintenance.write_snapshot(Some(&chunk))?;
    }
    if let Some(event) = maintenance.write_snapshot(None)? {
        validator.handle_event(now, event);
    }
    Ok(())
}
