//! Logs each stage of each block to the folder `TW_TRACE`. For experiments only.

use std::io::Write;
use std::sync::LazyLock;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

static LINES: Mutex<Vec<(u64, &str, [u64; 6])>> = Mutex::new(Vec::new());
static IS_ON: LazyLock<bool> = LazyLock::new(|| {
    let Ok(folder) = std::env::var("TW_TRACE") else { return false };
    let mut file = std::fs::File::create(format!("{folder}/{}", std::process::id())).unwrap();
    _ = std::thread::Builder::new().name("trace".into()).spawn(move || {
        loop {
            std::thread::sleep(Duration::from_millis(500));
            let (lines, mut text) = (std::mem::take(&mut *LINES.lock()), vec![]);
            for (at, kind, [a, b, c, d, e, f]) in lines {
                _ = writeln!(text, "{kind} {at} {a} {b} {c} {d} {e} {f}");
            }
            _ = file.write_all(&text);
        }
    });
    true
});

pub fn log(kind: &'static str, values: &[u64]) {
    if *IS_ON {
        let at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_micros() as u64;
        LINES.lock().push((at, kind, std::array::from_fn(|it| *values.get(it).unwrap_or(&0))));
    }
}

#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> = std::sync::LazyLock::new(|| {
            std::env::var($name).map_or($default as f64, |it| it.parse().unwrap())
        });
        *VALUE
    }};
}
pub static HOST: LazyLock<host::Host> = LazyLock::new(host::Host::real);
