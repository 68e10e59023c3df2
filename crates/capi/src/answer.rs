//! What a request got, and pinned pages.

use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr;

use onecopy_client::{Answer, Page, Response, Source};
use onecopy_os::fork::Origin;

use crate::status::{OnecopyStatus, check_origin, status_of};

/// The tier that answered a read.
#[repr(C)]
#[derive(Default)]
pub enum OnecopySource {
    /// It was no read.
    #[default]
    None,
    /// The node's own pool.
    Local,
    /// Storage RAM.
    Ram,
    /// Another node's cache.
    Peer,
    /// A slow tier.
    Flash,
    /// Read-ahead had it ready.
    Ahead,
}

/// What a request got.
#[repr(C)]
#[derive(Default)]
pub struct OnecopyAnswer {
    /// The version read, claimed or written.
    version: u64,
    /// For an engine, the grant to keep with the buffer. Zero if there is none.
    grant: u64,
    /// Where a read's bytes came from.
    source: OnecopySource,
}

impl OnecopyAnswer {
    pub fn of(answer: &Answer) -> Self {
        let source = match answer.page.as_ref().map(Page::source) {
            None => OnecopySource::None,
            Some(Source::Local) => OnecopySource::Local,
            Some(Source::Ram) => OnecopySource::Ram,
            Some(Source::Peer) => OnecopySource::Peer,
            Some(Source::Flash) => OnecopySource::Flash,
            Some(Source::Ahead) => OnecopySource::Ahead,
        };
        Self { version: answer.version.0, grant: answer.grant.map_or(0, |it| it.0.get()), source }
    }
}

pub fn answer_of(response: Response) -> Answer {
    Answer { version: response.version(), grant: None, page: response.into_page() }
}

pub fn report(answer: &Answer, out: Option<&mut MaybeUninit<OnecopyAnswer>>) {
    out.map(|out| out.write(OnecopyAnswer::of(answer)));
}

/// One version of a block, pinned in memory. Holding it delays nobody.
pub struct OnecopyPage(Page, Origin);

pub fn pinned(page: Option<Page>) -> Option<Box<OnecopyPage>> {
    page.map(|page| Box::new(OnecopyPage(page, Origin::here())))
}

/// A page's bytes. They never change, and are valid until it is released. Null in a forked child.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_page_bytes(page: Option<&OnecopyPage>) -> *const c_void {
    let page = page.filter(|page| status_of(|| check_origin(page.1)) == OnecopyStatus::Ok);
    page.map_or(ptr::null(), |page| page.0.as_ptr().cast())
}

/// Unpins a page.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_page_release(page: Option<Box<OnecopyPage>>) {
    drop(page);
}
