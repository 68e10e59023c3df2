//! A connection of SQLite's shell fails for good, and its process can open another.

use crate::common::TestCluster;
use crate::shell::Shell;
use crate::{NEW, User, Way, check, check_restore};

struct Connection {
    shell: Shell,
    volume: String,
}

impl User for Connection {
    fn start(cluster: &TestCluster, volume: &str) -> Self {
        let (mut shell, said) = Shell::try_open(cluster.file_path(), volume);
        assert_eq!(
            said + &shell.run("CREATE TABLE IF NOT EXISTS t AS SELECT 0 AS mark, 0 AS salt;"),
            ""
        );
        Self { shell, volume: volume.into() }
    }

    fn store(&mut self, mark: u8) -> bool {
        let said = self.shell.run(&format!("UPDATE t SET mark = {mark}, salt = random();"));
        said.is_empty()
    }

    fn load(&mut self) -> Option<u8> {
        self.shell.run("SELECT mark FROM t;").parse().ok()
    }

    fn pid(&self) -> i32 {
        self.shell.pid()
    }

    fn assert_ended(mut self, _: &TestCluster, _: Way) {
        // The old connection stays open meanwhile, as in a pool.
        let open = format!(".connection 1\n.open file:{}?vfs=onecopy\n.timeout 60000", self.volume);
        assert_eq!(self.shell.run(&open), "");
        assert_eq!(self.load(), Some(NEW));
        assert_eq!(self.shell.run(".connection 0"), "");
        assert_eq!(self.load(), None);
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn a_rollback() {
    check::<Connection>(Way::Rollback);
}

#[test]
#[ignore = "needs sqlite3"]
fn the_way_back_from_a_second_site() {
    check::<Connection>(Way::SecondSite);
}

#[test]
#[ignore = "needs sqlite3"]
fn an_import() {
    check::<Connection>(Way::Import);
}

#[test]
#[ignore = "needs sqlite3"]
fn an_accepted_loss() {
    check::<Connection>(Way::AcceptedLoss);
}

#[test]
#[ignore = "needs sqlite3"]
fn a_restore() {
    check_restore::<Connection>();
}
