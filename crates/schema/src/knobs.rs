//! Switches for trials, which a script changes during a run.
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

static KNOBS: [AtomicU32; 26] = [const { AtomicU32::new(0) }; 26];

#[inline]
pub fn knob(name: char) -> u32 {
    KNOBS[name as usize - 97].load(Relaxed)
}

pub fn follow() {
    let Ok(folder) = std::env::var("KNOBS") else { return };
    std::thread::spawn(move || loop {
        let text = std::fs::read_to_string(format!("{folder}/knobs")).unwrap_or_default();
        let mut values = [0; 26];
        for word in text.split_whitespace() {
            values[word.as_bytes()[0] as usize - 97] = word[1..].parse().unwrap();
        }
        KNOBS.iter().zip(values).for_each(|(knob, value)| if knob.load(Relaxed) != value { knob.store(value, Relaxed) });
        std::thread::sleep(std::time::Duration::from_millis(50));
    });
}
