//! Writes a number in a base other than ten, with Node's digits. The standard leaves those to the engine.

/// Above this, a float has no units, and Node writes zeros.
const EXACT_MAX: f64 = (1u64 << 53) as f64;

/// Returns the length of the text.
///
/// # Safety
///
/// `room` must have space for a sign, a point, and the 1,075 digits of the longest float in base two.
#[unsafe(no_mangle)]
unsafe extern "C" fn worldkeep_write_in_base(room: *mut u8, number: f64, base: u32) -> usize {
    let text = in_base(number, base);
    // SAFETY: the caller vouches for it.
    unsafe { room.copy_from(text.as_ptr(), text.len()) };
    text.len()
}

fn in_base(number: f64, base: u32) -> String {
    let (fraction, carries) = digits_of_fraction(number.abs(), base);
    let whole = digits_of_whole(number.abs().floor() + f64::from(carries), f64::from(base));
    let letter = |digit: &u32| char::from_digit(*digit, base);
    let mut text = String::from(if number < 0.0 { "-" } else { "" });
    text.extend(whole.iter().rev().filter_map(letter));
    text.extend(fraction.first().map(|_| '.'));
    text.extend(fraction.iter().filter_map(letter));
    text
}

/// The last digit comes first.
fn digits_of_whole(mut whole: f64, base: f64) -> Vec<u32> {
    let mut digits = Vec::new();
    while whole / base >= EXACT_MAX {
        whole /= base;
        digits.push(0);
    }
    while whole > 0.0 || digits.is_empty() {
        let digit = whole % base;
        digits.push(digit as u32);
        whole = (whole - digit) / base;
    }
    digits
}

/// As many as tell the number from the next float, and whether their rounding adds one to the whole part.
fn digits_of_fraction(number: f64, base: u32) -> (Vec<u32>, bool) {
    let mut slack = ((number.next_up() - number) / 2.0).max(0f64.next_up());
    let (mut rest, mut digits) = (number.fract(), Vec::new());
    while rest >= slack {
        rest *= f64::from(base);
        slack *= f64::from(base);
        let digit = rest as u32;
        digits.push(digit);
        rest = rest.fract();
        if (rest > 0.5 || rest == 0.5 && digit % 2 == 1) && rest + slack > 1.0 {
            while digits.pop_if(|it| *it + 1 == base).is_some() {}
            let carries = digits.last_mut().map(|it| *it += 1).is_none();
            return (digits, carries);
        }
    }
    (digits, false)
}
