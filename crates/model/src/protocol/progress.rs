//! The continuation of an execution after its last fault.

use super::Protocol;
use crate::action::Action;
use crate::state::{Phase, State};

impl Protocol {
    /// Whether all validators become active once each misplaced log has returned. Every announcement
    /// first reaches every other validator, which is the worst case for a start-up check.
    pub(crate) fn can_activate_all(&self, mut state: State) -> bool {
        for validator in 0..self.honest_count {
            if state.validators[validator].host.names_old_log {
                self.apply_action(&mut state, Action::ReturnLog { validator });
            } else if state.validators[validator].phase.is_recovering() {
                // The model cannot discard a single report whose signer has a later incarnation.
                self.start_attempt(&mut state.validators[validator], validator);
            }
            for subject in self.list_others(validator) {
                let incarnation = state.announced.0[subject];
                self.apply_action(&mut state, Action::Record { validator, subject, incarnation });
            }
        }
        while let Some(action) = self.find_recovery_step(&state) {
            self.apply_action(&mut state, action);
        }
        state.validators.iter().all(|validator| validator.phase == Phase::Active)
    }

    /// Start-up checks come first, and then one recovery at a time.
    fn find_recovery_step(&self, state: &State) -> Option<Action> {
        let get_phase = |validator: usize| state.validators[validator].phase;
        let inactive = (0..self.honest_count).filter(|&index| get_phase(index) != Phase::Active);
        let validator = inactive.min_by_key(|&index| get_phase(index).is_recovering())?;
        let mut actions = Vec::new();
        match get_phase(validator) {
            Phase::Polling | Phase::Checking => {
                self.list_polling_steps(state, validator, &mut actions)
            }
            _ => self.list_reporting_steps(state, validator, &mut actions),
        }
        actions.into_iter().find(|action| !matches!(action, Action::ReportPage { .. }))
    }
}
