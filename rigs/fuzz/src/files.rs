//! The files that users write: traces and cluster files.

use onecopy_bench::trace::Trace;
use onecopy_cluster::ClusterFile;

use crate::Target;

pub const TRACE: Target = Target { name: "trace", samples: traces, parse: parse_trace };
pub const CLUSTER_FILE: Target =
    Target { name: "cluster-file", samples: || vec![CLUSTER.into()], parse: parse_cluster_file };

pub const CLUSTER: &str = r#"id = "7"
ram = "64 GiB"
poll = "500us"
remirror_after = "10m"
coordinator = [{ id = 0, address = "[::1]:7300" }]
server = [{ id = 0, address = "a:7400", domain = "x" }, { id = 1, address = "b:1", domain = "y" }]
"#;

fn traces() -> Vec<Vec<u8>> {
    let text = "\u{feff}node,op,block\r\n7,R,900\r\n\"2\", w ,5\r\n7,S,1099511627775\r\n";
    let wide = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    vec![text.into(), wide, include_bytes!("../../bench/samples/small.csv.xz").into()]
}

fn parse_trace(bytes: &[u8]) -> bool {
    let Ok(trace) = Trace::read(bytes) else { return false };
    assert!(trace.accesses.iter().all(|(node, _)| *node < trace.nodes));
    true
}

fn parse_cluster_file(bytes: &[u8]) -> bool {
    let Ok(file) = ClusterFile::parse(&String::from_utf8_lossy(bytes)) else { return false };
    assert_eq!(ClusterFile::parse(&file.to_toml()).as_ref().ok(), Some(&file));
    file.initial_map().is_ok()
}
