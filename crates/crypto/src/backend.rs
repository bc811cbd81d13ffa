//! Selection of the code path for this CPU.

use std::env;
use std::sync::LazyLock;
use std::time::Duration;

/// An implementation of verification and batch hashing. All backends return the same results.
#[derive(Clone, Copy, Debug)]
pub enum Backend {
    /// `ed25519-zebra` and `sha2`, which use AVX2 and the SHA extensions where the CPU has them.
    Portable,
    /// Eight-lane verification with AVX2 or AVX-512 IFMA; hashing in pairs or, with the latter, in sixteen lanes.
    #[cfg(target_arch = "x86_64")]
    Simd(quorumpay_ed25519_simd::Kernel),
}

impl Backend {
    /// The backends that this CPU can run, slowest first.
    pub fn list_supported() -> Vec<Self> {
        let backends = [Self::Portable].into_iter();
        #[cfg(target_arch = "x86_64")]
        let backends =
            backends.chain(quorumpay_ed25519_simd::Kernel::list_supported().map(Self::Simd));
        backends.collect()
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

    /// The approximate CPU time of one signature in a large batch, for dividing work among threads.
    pub fn estimate_signature_duration(self) -> Duration {
        Duration::from_micros(match self {
            Self::Portable => 20,
            #[cfg(target_arch = "x86_64")]
            Self::Simd(kernel) if kernel.uses_avx512() => 2,
            #[cfg(target_arch = "x86_64")]
            Self::Simd(_) => 7,
        })
    }

    /// `portable`, `avx2` or `avx512-ifma`.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Portable => "portable",
            #[cfg(target_arch = "x86_64")]
            Self::Simd(kernel) if kernel.uses_avx512() => "avx512-ifma",
            #[cfg(target_arch = "x86_64")]
            Self::Simd(_) => "avx2",
        }
    }
}

/// The name of the backend that this process uses.
pub fn get_backend_name() -> &'static str {
    Backend::get_selected().get_name()
}
