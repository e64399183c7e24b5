//! Newer x86 processors move bits into and out of holes in one instruction. With those, and their other
//! instructions for bits, packing and unpacking take a tenth to a third less time.

/// Set only where the processor has such instructions. It is a constant in inlined code.
#[derive(Clone, Copy)]
pub struct Processor {
    #[cfg_attr(not(target_arch = "x86_64"), expect(dead_code))]
    is_new: bool,
}

impl Processor {
    pub const ANY: Processor = Processor { is_new: false };

    /// `work` must be inlined, so that it is compiled once for each kind of processor.
    #[inline(always)]
    pub fn run<T>(work: impl FnOnce(Processor) -> T) -> T {
        #[cfg(target_arch = "x86_64")]
        {
            #[target_feature(enable = "bmi1,bmi2,lzcnt,popcnt")]
            fn run_on_new<T>(work: impl FnOnce(Processor) -> T) -> T {
                work(Processor { is_new: true })
            }
            use std::is_x86_feature_detected as has;
            // The last leaves out AMD's before Zen 3, on which these instructions are slower than none.
            if has!("bmi1") && has!("bmi2") && has!("lzcnt") && has!("popcnt") && has!("vaes") {
                // SAFETY: the processor has all that the function was compiled for.
                return unsafe { run_on_new(work) };
            }
        }
        work(Processor::ANY)
    }

    /// The bits of `bytes` that `holes` marks, side by side, if one instruction can tell.
    #[inline(always)]
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
    pub fn extract(self, bytes: u64, holes: u64) -> Option<u64> {
        #[cfg(target_arch = "x86_64")]
        if self.is_new {
            // SAFETY: `run` has seen that the processor has BMI2.
            return Some(unsafe { std::arch::x86_64::_pext_u64(bytes, holes) });
        }
        None
    }

    /// The opposite.
    #[inline(always)]
    #[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
    pub fn deposit(self, bits: u64, holes: u64) -> Option<u64> {
        #[cfg(target_arch = "x86_64")]
        if self.is_new {
            // SAFETY: as above.
            return Some(unsafe { std::arch::x86_64::_pdep_u64(bits, holes) });
        }
        None
    }
}
