//! Selection of the code path for this CPU.

use std::env;
use std::sync::LazyLock;

/// An implementation of verification and batch hashing. All backends return the same results.
#[derive(Clone, Copy, Debug)]
pub enum Backend {
    /// `ed25519-zebra` and `sha2`, which use AVX2 and the SHA extensions where the CPU has them.
    Portable,
    /// Eight-lane verification and sixteen-lane hashing.
    #[cfg(target_arch = "x86_64")]
    Avx512(quorumpay_ed25519_ifma::Kernel),
}

impl Backend {
    /// The backends that this CPU can run, slowest first.
    pub fn list_supported() -> Vec<Self> {
        let backends = [
            Some(Self::Portable),
            #[cfg(target_arch = "x86_64")]
            quorumpay_ed25519_ifma::Kernel::detect().map(Self::Avx512),
        ];
        backends.into_iter().flatten().collect()
    }

    /// The supported backend that `QUORUMPAY_CPU` names, or else the fastest one.
    pub fn get_selected() -> Self {
        static SELECTED: LazyLock<Backend> = LazyLock::new(|| {
            let requested_name = env::var("QUORUMPAY_CPU").unwrap_or_default();
            let supported = Backend::list_supported();
            let requested = supported
                .iter()
                .find(|backend| backend.get_name().eq_ignore_ascii_case(requested_name.trim()));
            *requested.or(supported.last()).unwrap_or(&Backend::Portable)
        });
        *SELECTED
    }

    /// `portable` or `avx512-ifma`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(_) => "avx512-ifma",
        }
    }
}

/// The name of the backend that this process uses.
pub fn get_backend_name() -> &'static str {
    Backend::get_selected().get_name()
}
