//! Switches and a trace of a write's stages, for timing only.
#![allow(missing_docs, clippy::all)]
use std::io::Write;
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, SystemTime};

pub struct Switches { pub late: bool, pub wspin: bool, pub cspin: bool, pub nopace: bool, pub nohold: bool, pub noprio: bool, pub trace: Option<String> }
pub static S: LazyLock<Switches> = LazyLock::new(|| {
    let all = std::env::var("W_TRY").unwrap_or_default();
    let on = |name| all.split('+').any(|it| it == name);
    Switches { late: on("late"), wspin: on("wspin"), cspin: on("cspin"), nopace: on("nopace"), nohold: on("nohold"), noprio: on("noprio"), trace: std::env::var("W_TRACE").ok() }
});
static EVENTS: LazyLock<Mutex<Vec<[u64; 4]>>> = LazyLock::new(|| {
    std::thread::spawn(|| {
        let path = format!("{}/{}", S.trace.as_ref().unwrap(), std::process::id());
        let mut file = std::fs::File::create(path).unwrap();
        loop {
            std::thread::sleep(Duration::from_millis(200));
            let next = Vec::with_capacity(32768);
            let all = std::mem::replace(&mut *EVENTS.lock().unwrap(), next);
            _ = file.write_all(&Vec::from_iter(all.iter().flatten().flat_map(|it| it.to_le_bytes())));
        }
    });
    Mutex::default()
});
pub fn event(kind: u8, a: u64, b: u64) {
    if S.trace.is_some() {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
        EVENTS.lock().unwrap().push([now, kind.into(), a, b]);
    }
}
