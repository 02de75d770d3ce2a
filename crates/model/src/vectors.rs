/// Runs `work` as compiled for the widest vectors that this processor has. It and all that it calls
/// must be `#[inline(always)]`, and written so that the compiler vectorises them.
#[inline(always)]
pub fn with_wide_vectors<R>(work: impl FnOnce() -> R) -> R {
    macro_rules! run_with {
        ($($feature:tt),+) => {
            #[cfg(target_arch = "x86_64")]
            if $(is_x86_feature_detected!($feature))&&+ {
                $(#[target_feature(enable = $feature)])+
                fn wide<R>(work: impl FnOnce() -> R) -> R {
                    work()
                }
                // SAFETY: this processor has the features.
                return unsafe { wide(work) };
            }
        };
    }
    #[inline(never)]
    fn narrow<R>(work: impl FnOnce() -> R) -> R {
        work()
    }
    run_with!("avx512bw", "avx512dq", "avx512vl", "bmi1", "bmi2", "movbe", "popcnt");
    run_with!("avx2", "bmi1", "bmi2", "movbe", "popcnt");
    narrow(work)
}
