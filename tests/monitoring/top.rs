//! `top` on a pseudo-terminal.

use std::fs::File;
use std::io::{Read, Write};
use std::process::Command;
use std::sync::{Arc, Mutex};
use std::thread;

use onecopy_client::Placement;
use onecopy_launch::spawn_tied;
use rustix::pty::{OpenptFlags, ioctl_tiocgptpeer, openpt, unlockpt};
use rustix::termios::{Winsize, tcsetwinsize};

use crate::common::{BINARY, TestCluster, eventually, fill, server};
use crate::lose_block;

#[test]
fn it_shows_a_hot_block_and_a_failure_at_any_size_and_restores_the_terminal() {
    let mut cluster = TestCluster::start(2);
    cluster.onecopy("top").fails("needs a terminal");
    cluster.onecopy("volume create ledger --size 1GiB").ok();
    let volume = cluster.client(0).volume("ledger").unwrap();
    fill(&volume, 4242..4243, 1, Placement::Evict);

    let flags = OpenptFlags::RDWR | OpenptFlags::NOCTTY | OpenptFlags::CLOEXEC;
    let terminal = File::from(openpt(flags).unwrap());
    unlockpt(&terminal).unwrap();
    let resize = |ws_row, ws_col| {
        tcsetwinsize(&terminal, Winsize { ws_row, ws_col, ws_xpixel: 0, ws_ypixel: 0 }).unwrap();
    };
    resize(24, 80);
    let side = || ioctl_tiocgptpeer(&terminal, flags).unwrap();
    // In a session of its own, it cannot take the size of the terminal that the tests run in.
    let mut command = Command::new("setsid");
    command.args(["--ctty", BINARY, "top"]).env("ONECOPY_CLUSTER", cluster.file_path());
    command.stdin(side()).stdout(side());
    let mut top = spawn_tied(command).unwrap();

    let parser = Arc::new(Mutex::new(vt100::Parser::new(24, 80, 0)));
    let (mut output, fed) = (terminal.try_clone().unwrap(), parser.clone());
    thread::spawn(move || {
        let mut bytes = [0; 4096];
        while let Ok(count @ 1..) = output.read(&mut bytes) {
            fed.lock().unwrap().process(&bytes[..count]);
        }
    });
    let shows = |text: &str| parser.lock().unwrap().screen().contents().contains(text);

    eventually("the hot block shows", || {
        volume.read_many([4242; 500]).unwrap();
        shows("4242 ledger") && shows("HEALTHY")
    });
    fill(&volume, 7..8, 1, Placement::Uncached);
    lose_block(&cluster, &volume, 7);
    eventually("the damage shows", || shows("DEGRADED: 1 block lost") && shows("blocks-lost"));
    fill(&volume, 7..8, 2, Placement::Uncached);
    eventually("it has gone", || shows("HEALTHY"));
    cluster.kill(server(1));
    eventually("the failure shows", || shows("DEGRADED") && shows("1 down"));
    for (rows, columns) in [(1, 8), (5, 20), (14, 50)] {
        resize(rows, columns);
        eventually("it draws again", || {
            let screen = parser.lock().unwrap().screen().contents();
            screen.trim_end().lines().count() == usize::from(rows) && screen.starts_with("DEGRADED")
        });
    }
    (&terminal).write_all(b"q").unwrap();
    assert!(top.wait().unwrap().success());
    eventually("the screen is restored", || !parser.lock().unwrap().screen().alternate_screen());
}
