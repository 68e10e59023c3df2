//! Answers one GET on each connection, within fixed limits on threads, memory and time.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_net::Strangers;

const MAX_CALLERS: usize = 32;
const MAX_REQUEST: usize = 8 << 10;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const PLACE_RETRY: Duration = Duration::from_millis(1);

pub struct Request {
    /// Without its query.
    pub path: String,
    /// The bearer token of its `Authorization` header.
    pub token: Option<String>,
}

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

/// Answers each request with `respond`, on threads that last as long as the process.
pub fn serve(
    listener: TcpListener,
    respond: impl Fn(&Request) -> Response + Send + Sync + 'static,
) -> io::Result<()> {
    let respond = Arc::new(respond);
    let thread = || thread::Builder::new().name("metrics".into());
    let accept = move || {
        let mut callers = Strangers::<Weak<TcpStream>>::default();
        loop {
            let Ok((stream, from)) = listener.accept() else {
                thread::sleep(ACCEPT_RETRY);
                continue;
            };
            // Silent connections must not keep a probe out. One that has asked is still answered.
            let displaced = callers.displace(MAX_CALLERS, |it| it.strong_count() > 0);
            if let Some(other) = displaced.and_then(|it| it.upgrade()) {
                let _ = other.shutdown(Shutdown::Read);
            }
            // Each caller's thread holds one count.
            while Arc::strong_count(&respond) > MAX_CALLERS {
                thread::sleep(PLACE_RETRY);
            }
            let (stream, respond) = (Arc::new(stream), Arc::clone(&respond));
            callers.push(from.ip(), Arc::downgrade(&stream));
            let _ = thread().spawn(move || answer(&stream, &*respond));
        }
    };
    thread().spawn(accept).map(drop)
}

fn answer(mut stream: &TcpStream, respond: &dyn Fn(&Request) -> Response) -> io::Result<()> {
    let Response { status, kind, body } = match read_request(stream)? {
        Some(request) => respond(&request),
        None => Response::text("400 Bad Request", "send a plain HTTP GET of at most 8 KiB"),
    };
    let head =
        format!("Content-Type: {kind}\r\nContent-Length: {}\r\nConnection: close", body.len());
    stream.set_write_timeout(Some(REQUEST_TIMEOUT))?;
    stream.write_all(format!("HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}").as_bytes())
}

/// `None` unless it is a GET.
fn read_request(mut stream: &TcpStream) -> io::Result<Option<Request>> {
    let (started, mut bytes, mut length) = (Instant::now(), [0; MAX_REQUEST], 0);
    loop {
        // Once no time is left, this fails.
        stream.set_read_timeout(Some(REQUEST_TIMEOUT.saturating_sub(started.elapsed())))?;
        let count = stream.read(&mut bytes[length..])?;
        length += count;
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&bytes[..length]) {
            Ok(httparse::Status::Partial) if count > 0 && length < MAX_REQUEST => {}
            Ok(httparse::Status::Complete(_)) if request.method == Some("GET") => {
                let path = request.path.and_then(|it| it.split('?').next());
                let token = bearer_token(request.headers);
                return Ok(path.map(|path| Request { path: path.into(), token }));
            }
            _ => return Ok(None),
        }
    }
}

fn bearer_token(headers: &[httparse::Header<'_>]) -> Option<String> {
    let header = headers.iter().find(|it| it.name.eq_ignore_ascii_case("authorization"))?;
    let (scheme, token) = str::from_utf8(header.value).ok()?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then(|| token.trim().into())
}
