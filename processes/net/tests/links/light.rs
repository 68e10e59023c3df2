//! Light callers beside heavy ones.

use std::io::Write;
use std::net::TcpStream;

use onecopy_net::{LinkId, Ready, Turns};
use onecopy_os::clock;
use onecopy_wire::Time;
use onecopy_wire::frame::framed;

use crate::harness::{Loop, PATIENCE};

/// Sends `count` frames, and gives the poller's report of them.
fn say(server: &mut Loop, (socket, link): &mut (TcpStream, LinkId), count: usize) -> Ready {
    socket.write_all(&framed(&Some(vec![0u8])).repeat(count)).unwrap();
    let deadline = clock::now() + PATIENCE;
    loop {
        assert!(clock::now() < deadline);
        if let Some(&ready) = server.poller.glance().unwrap().iter().find(|it| it.key == link.0) {
            return ready;
        }
    }
}

/// Whose the next frames are.
fn serve(server: &mut Loop, mut turns: Turns, most: usize) -> Vec<LinkId> {
    let Loop { links, inbox, .. } = server;
    let next = || Some(links.next_event_previewed(inbox, &mut turns, |_, _| {})?.0);
    std::iter::from_fn(next).take(most).collect()
}

#[test]
fn light_callers_go_first_and_cut_in_between_heavy_turns() {
    let server = &mut Loop::new();
    let [mut heavy, mut later, mut light, mut surplus] = [(); 4].map(|()| server.caller());
    server.links.set_light([heavy.1].into_iter());
    server.links.set_light([light.1, surplus.1].into_iter());

    let ready =
        [say(server, &mut heavy, 50), say(server, &mut later, 50), say(server, &mut light, 1)];
    server.links.begin_round(&ready);
    assert_eq!(serve(server, Turns::All, 2), [light.1, heavy.1]);
    assert!(!server.links.end_spent_turn(&mut server.inbox));
    assert_eq!(serve(server, Turns::All, 23), [heavy.1; 23]);
    assert!(server.links.end_spent_turn(&mut server.inbox));

    let ready = [&mut heavy, &mut light, &mut surplus].map(|it| say(server, it, 1));
    assert_eq!(ready.map(|it| server.links.queue_if_light(&it)), [false, true, true]);
    assert_eq!(serve(server, Turns::Light(1), usize::MAX), [light.1]);
    assert_eq!(server.links.deadline(), Time::ZERO);
    assert_eq!(serve(server, Turns::All, 2), [surplus.1, later.1]);
}
