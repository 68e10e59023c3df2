//! An export to standard output that dies leaves nothing that an import takes, whatever is there.

use std::fs::{self, File};
use std::io::Read;
use std::net::{TcpListener, TcpStream};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Child, Command, Stdio};

use onecopy_launch::spawn_tied;
use rustix::net::{AddressFamily, SocketFlags, SocketType, socketpair};

use crate::common::{BINARY, TestCluster};
use crate::{WRITTEN, filled, image};

const SIZE: usize = 32 << 20;

fn export_to(cluster: &TestCluster, out: impl Into<Stdio>) -> Child {
    let mut command = cluster.onecopy("volume export db - --raw").command;
    command.stdout(out);
    spawn_tied(command).unwrap()
}

fn whole() -> Vec<u8> {
    let mut whole = image(WRITTEN, 0);
    whole.resize(SIZE, 0);
    whole
}

#[test]
fn a_redirected_file_that_can_grow_no_more_is_not_imported() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    let path = cluster.dir().join("image");
    for redirection in [">", ">>"] {
        let export = |limit| {
            File::create(&path).unwrap();
            let script =
                format!("ulimit -c 0; ulimit -f {limit}; \"$0\" \"$@\" {redirection}image");
            let mut shell = Command::new("sh");
            shell.args(["-c", &script, BINARY, "volume", "export", "db", "-", "--raw"]);
            shell.env("ONECOPY_CLUSTER", cluster.file_path()).current_dir(cluster.dir());
            shell.output().unwrap().status.success()
        };
        assert!(!export("4800"));
        cluster.onecopy("volume import copy --size 32MiB").arg(&path).fails("was interrupted");
        assert!(export("unlimited") && fs::read(&path).unwrap() == whole());
    }
}

#[test]
fn a_redirected_file_never_has_a_length_that_looks_whole() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    let path = cluster.dir().join("image");
    for appends in [false, true] {
        File::create(&path).unwrap();
        let out = File::options().write(true).append(appends).open(&path).unwrap();
        let mut export = export_to(&cluster, out.try_clone().unwrap());
        // A kill would leave whatever length is seen here.
        while export.try_wait().unwrap().is_none() {
            let length = out.metadata().unwrap().len() as usize;
            assert!(length % 4096 == 4095 || length == 0 || length == SIZE, "{length}");
        }
        assert!(fs::read(&path).unwrap() == whole());
    }
}

#[test]
fn a_socket_whose_exporter_is_killed_ends_a_byte_short_of_a_page() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let unix = || UnixStream::pair().map(|(near, far)| (near.into(), far.into())).unwrap();
    let tcp = || {
        let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        (near.into(), listener.accept().unwrap().0.into())
    };
    let pairs: [&dyn Fn() -> (OwnedFd, OwnedFd); 2] = [&unix, &tcp];
    for pair in pairs {
        for read_first in (1..12).map(|step| step * 300_001).chain([SIZE]) {
            let (near, far) = pair();
            let (mut export, mut far) = (export_to(&cluster, near), File::from(far));
            let mut stream = vec![0; read_first];
            far.read_exact(&mut stream).unwrap();
            export.kill().and_then(|()| export.wait()).unwrap();
            far.read_to_end(&mut stream).unwrap();
            assert!(whole().starts_with(&stream));
            assert!(stream.len() % 4096 == 4095 || stream.len() == SIZE, "{}", stream.len());
        }
    }
}

/// Like a tape, such a socket gives a record only to a read that has room for it.
#[test]
fn a_backup_is_read_in_whole_records() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    let (written, read) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None).unwrap();
    let mut export = cluster.onecopy("volume export db -").command;
    export.stdout(written);
    let mut export = spawn_tied(export).unwrap();
    let import = cluster.onecopy("volume import copy -").command.stdin(read).output().unwrap();
    assert!(import.status.success() && export.wait().unwrap().success(), "{import:?}");
}

#[test]
#[ignore = "needs strace"]
fn an_export_fails_if_a_tape_drive_cannot_empty_its_buffer() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    let mut traced = Command::new("strace");
    traced.args("-o /dev/null -P /dev/zero -e inject=ioctl:error=EIO".split(' '));
    traced.args([BINARY, "volume", "export", "db", "/dev/zero"]);
    let output = traced.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap();
    crate::assert_fails(&output, "Input/output error");
    cluster.onecopy("volume export db /dev/zero").ok();
}
