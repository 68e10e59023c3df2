//! Answers one GET on each connection, within fixed limits on threads, memory and time.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

const MAX_CALLERS: usize = 32;
const MAX_REQUEST: usize = 8 << 10;
const PATIENCE: Duration = Duration::from_secs(3);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

pub struct Response {
    pub status: &'static str,
    pub kind: &'static str,
    pub body: String,
}

impl Response {
    pub fn text(status: &'static str, line: &str) -> Self {
        Self { status, kind: "text/plain; charset=utf-8", body: format!("{line}\n") }
    }
}

/// Answers each path with `respond`, on threads that last as long as the process.
pub fn serve(
    listener: TcpListener,
    respond: impl Fn(&str) -> Response + Send + Sync + 'static,
) -> io::Result<()> {
    let respond = Arc::new(respond);
    let thread = || thread::Builder::new().name("metrics".into());
    let accept = move || {
        for stream in listener.incoming() {
            match stream {
                // Each caller's thread holds one count. Past the limit, the connection is closed.
                Ok(_) if Arc::strong_count(&respond) > MAX_CALLERS => {}
                Ok(stream) => {
                    let respond = Arc::clone(&respond);
                    let _ = thread().spawn(move || answer(stream, &*respond));
                }
                Err(_) => thread::sleep(ACCEPT_RETRY),
            }
        }
    };
    thread().spawn(accept).map(drop)
}

fn answer(mut stream: TcpStream, respond: &dyn Fn(&str) -> Response) -> io::Result<()> {
    let Response { status, kind, body } = match read_path(&mut stream)? {
        Some(path) => respond(&path),
        None => Response::text("400 Bad Request", "send a plain HTTP GET of at most 8 KiB"),
    };
    let head =
        format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())
}

/// The path without its query, if the request is a GET.
fn read_path(stream: &mut TcpStream) -> io::Result<Option<String>> {
    let (started, mut bytes, mut length) = (Instant::now(), [0; MAX_REQUEST], 0);
    loop {
        // Once no time is left, this fails.
        stream.set_read_timeout(Some(PATIENCE.saturating_sub(started.elapsed())))?;
        let count = stream.read(&mut bytes[length..])?;
        length += count;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes[..length]) {
            Ok(httparse::Status::Partial) if count > 0 && length < MAX_REQUEST => {}
            Ok(httparse::Status::Complete(_)) if request.method == Some("GET") => {
                return Ok(request.path.and_then(|it| it.split('?').next()).map(String::from));
            }
            _ => return Ok(None),
        }
    }
}
