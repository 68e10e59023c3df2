//! The two baselines with LRU at both levels and no directory: any number of nodes may hold a
//! block, and none reads from another.

use lru::LruCache;
use onecopy_wire::session::Source;
use rustc_hash::FxBuildHasher;

use super::{Layout, Model};

struct Lru {
    pages: LruCache<u32, (), FxBuildHasher>,
    capacity: usize,
}

impl Lru {
    fn several(count: usize, capacity: usize) -> Vec<Self> {
        let new = |_| Self { pages: LruCache::unbounded_with_hasher(FxBuildHasher), capacity };
        (0..count).map(new).collect()
    }

    /// Makes a page the newest, and returns the one that this pushes out.
    fn put(&mut self, page: u32) -> Option<u32> {
        self.pages.put(page, ());
        (self.pages.len() > self.capacity).then(|| self.pages.pop_lru().expect("it has some").0)
    }
}

pub(crate) struct Classic<'a> {
    layout: &'a Layout<'a>,
    demotes: bool,
    nodes: Vec<Lru>,
    servers: Vec<Lru>,
}

impl<'a> Classic<'a> {
    /// Storage RAM keeps what is read and written.
    pub fn inclusive(layout: &'a Layout<'a>) -> Self {
        let nodes = Lru::several(layout.nodes, layout.cache_blocks);
        let servers = Lru::several(layout.servers, layout.ram_blocks);
        Self { layout, demotes: false, nodes, servers }
    }

    /// Storage RAM keeps what the nodes evict, until it is read or written.
    pub fn demote(layout: &'a Layout<'a>) -> Self {
        Self { demotes: true, ..Self::inclusive(layout) }
    }

    fn ram(&mut self, page: u32) -> &mut Lru {
        &mut self.servers[self.layout.server_of(page)]
    }

    fn install(&mut self, node: usize, page: u32) {
        let evicted = self.nodes[node].put(page);
        if self.demotes {
            self.ram(page).pages.pop(&page);
        }
        if let Some(page) = if self.demotes { evicted } else { Some(page) } {
            self.ram(page).put(page);
        }
    }
}

impl Model for Classic<'_> {
    fn read(&mut self, node: usize, page: u32, keep: bool) -> Source {
        if self.nodes[node].pages.get(&page).is_some() {
            return Source::Local;
        }
        let source = if self.ram(page).pages.contains(&page) { Source::Ram } else { Source::Flash };
        if keep {
            self.install(node, page);
        }
        source
    }

    fn write(&mut self, node: usize, page: u32) {
        for cache in &mut self.nodes {
            cache.pages.pop(&page);
        }
        self.install(node, page);
    }
}
