//! The validator's logic, as a deterministic state machine without I/O.
//!
//! Its host feeds it [`Event`]s, calls [`Validator::run_step`] while that returns true, and carries
//! out each [`Effect`]. Every step is short, so a vote never waits long behind other work. A reply
//! that reveals state leaves inside a [`Commit`], which only the log can open, or after that commit.
//!
//! Each module imports only from the rows above it.
//!
//! | module | job |
//! | --- | --- |
//! | `client`, `signer`, `durable` | roles and traffic classes; the key; what may leave without a commit |
//! | `settings`, `policy` | parameters; who may send each request, and when it is served |
//! | `admission`, then `stage_times` | the budgets of unanswered requests; their latency histograms |
//! | `work` | hashing, verification and archive reads, for any thread |
//! | `incoming`, `scheduler` | requests before admission; admitted tasks |
//! | `job`, then `effect` | the inputs and outputs of the host |
//! | `group_commit`, then `context` | commits; what every component borrows |
//! | `components` | the vote and certificate pipelines, recovery, and the report and archive servers |
//! | `validator` | the owner of the components |

mod admission;
mod client;
mod components;
mod context;
mod durable;
mod effect;
mod group_commit;
mod incoming;
mod job;
mod lock_compaction;
mod policy;
mod scheduler;
mod settings;
mod signer;
mod stage_times;
mod validator;
mod work;

pub(crate) use self::{
    admission::VOTE_BACKLOG_DELAY,
    components::vote_pipeline::compute_public_interval,
    components::{
        attestations::AttestationRound,
        double_signing::{DUPLICATE_MESSAGE, DuplicateMarker, EvidenceStore},
    },
    effect::WatermarkUpdate,
    policy::is_query,
    signer::Signer,
    stage_times::Stage,
    validator::StoredComponents,
    work::{archives::Archives, certificates::CertificateGroup, damage::DamageSet},
};
pub use self::{
    client::{ClientId, ConnectionId, RequestSource, Role, TrafficClass},
    effect::{Action, Commit, Effect, Event, Load, RoutedResponse},
    incoming::IncomingRequest,
    job::{Completion, Job},
    settings::Settings,
    validator::Validator,
};
