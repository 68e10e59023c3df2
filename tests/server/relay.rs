//! A tool's questions to a database node, which go through a server.

use onecopy_wire::NodeId;
use onecopy_wire::frame::{self, Caller};
use onecopy_wire::inspect::{Answer, FramePage, Query, Scope};
use onecopy_wire::session::{ToNode, ToServer};

use crate::FIRST;
use crate::common::TestCluster;
use crate::wire::{Wire, node};

/// Asks for the frames of node 1, and gives the number under which `node` is asked.
fn ask(tool: &mut Wire, node: &mut Wire) -> u64 {
    tool.send(&Query::Frames(NodeId(1), Scope::Page(7)));
    loop {
        match frame::decode(&node.next_body().unwrap()).unwrap() {
            ToNode::Inspect(number, Scope::Page(7)) => return number,
            ToNode::Time(_) | ToNode::Saturated | ToNode::Echo(..) | ToNode::Hot(..) => {}
            other => panic!("{other:?}"),
        }
    }
}

fn page(counted: u64) -> FramePage {
    FramePage { counted, ..FramePage::default() }
}

#[track_caller]
fn expect_unavailable(tool: &mut Wire, cause: &str) {
    let answer = tool.receive();
    assert!(matches!(&answer, Answer::Unavailable(why) if why.contains(cause)), "{answer:?}");
}

#[test]
fn each_question_gets_one_answer_whatever_the_node_does() {
    let cluster = TestCluster::start(2);
    let open = |caller| Wire::open(cluster.file(), FIRST, caller);
    let (mut tool, mut asked, mut other) =
        (open(Caller::Admin), open(node(1, 1)), open(node(2, 1)));

    let timed_out = ask(&mut tool, &mut asked);
    other.send(&ToServer::Inspected(timed_out, page(1)));
    expect_unavailable(&mut tool, "did not answer in time");

    let number = ask(&mut tool, &mut asked);
    asked.send(&ToServer::Inspected(timed_out, page(2)));
    asked.send(&ToServer::Inspected(number, page(3)));
    assert_eq!(tool.receive::<Answer>(), Answer::Frames(page(3)));

    ask(&mut tool, &mut asked);
    tool.send(&Query::Status);
    expect_unavailable(&mut tool, "another query");
    assert!(matches!(tool.receive(), Answer::Status(_)));

    ask(&mut tool, &mut asked);
    drop(asked);
    expect_unavailable(&mut tool, "disconnected");
    tool.send(&Query::Frames(NodeId(1), Scope::Page(0)));
    expect_unavailable(&mut tool, "is not connected");
}
