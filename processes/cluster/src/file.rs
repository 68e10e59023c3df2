//! The cluster file: who is where, and the servers' settings.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use onecopy_auth::{Encryption, TokenDigest};
use onecopy_os::random;
use onecopy_protocol::settings::{
    Fence, Gathering, Population, ReadAhead, ServerSettings, Sharing,
};
use onecopy_wire::map::{ClusterMap, Servers};
use onecopy_wire::{BLOCK_SIZE, ClusterId, Serial, ServerId};
use serde::{Deserialize, Serialize};

use crate::units::{cluster_id_text, size_text, time_text};
use crate::{
    Address, CREDENTIALS_DIR, CoordinatorEntry, FileError, Role, ServerEntry, replace_file,
};

const TUNING_KEYS: [&str; 7] =
    ["flash_latency", "disk_latency", "poll", "sharing", "population", "read_ahead", "fence"];

/// Everything that the processes of a cluster are told.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterFile {
    /// Keeps processes and data directories of different clusters apart.
    #[serde(with = "cluster_id_text")]
    pub id: ClusterId,
    /// The directory of credentials. In the file, a relative path starts at the file's directory.
    #[serde(default = "default_credentials")]
    pub credentials: PathBuf,
    /// The credential of a tool or a database node. A relative path starts at `credentials`.
    pub credential: Option<PathBuf>,
    /// See [`Encryption`].
    #[serde(default)]
    pub encryption: Encryption,
    /// The tokens that `/metrics` accepts.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub metrics_tokens: Vec<TokenDigest>,
    /// `/metrics` answers without a token.
    // On, a scraper needs no token; no gain was measured. Off, as request rates are the owner's
    // business. Turn it on if only trusted callers reach the ports. See journal/metrics.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub open_metrics: bool,
    /// Data directories may be in memory. See [`Self::is_trial`].
    // On, tests and benchmarks need no disk. Off, as a reboot then loses saved writes. Turn it on
    // if the data does not matter. See journal/bugs/704-data-in-memory.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trial: bool,
    /// How many shards the cluster forms with, if that is more than 8 for each server.
    pub shards: Option<u32>,
    /// Each server's cache RAM, in bytes.
    #[serde(default = "default_ram", with = "size_text")]
    pub ram: u64,
    /// Each server's lanes. Without it, a server uses its share of its machine's cores.
    pub threads: Option<u32>,
    /// The least time that a read from flash takes. Zero leaves the device as it is.
    // Lets a trial on tmpfs show what RAM saves on a real device. Off, as it only slows reads. Set
    // it for benchmarks, whose figures use 250 µs. See journal/baseline.md.
    #[serde(default, with = "time_text")]
    pub flash_latency: Duration,
    /// How many bytes each server keeps on flash, with the rest on disk. Zero keeps all on flash.
    // Saves flash: 64 MiB of it served where all-flash took 280. Off, as it needs a second device,
    // and 90% of the slow reads then waited for that (p50 5.1 ms against 512 µs). Set it if the
    // data outgrows the flash. See journal/flash-over-disk.md.
    #[serde(default, with = "size_text")]
    pub flash_cache: u64,
    /// The least time that a read from the disk behind flash takes.
    // Lets a trial of `flash_cache` imitate a disk. Off, as it only slows reads. Set it for
    // benchmarks, whose figures use 5 ms. See journal/flash-over-disk.md.
    #[serde(default, with = "time_text")]
    pub disk_latency: Duration,
    /// The least time that a flush of a server or a coordinator takes, in a trial.
    // Gives each process a disk of its own, where several on one device rank designs wrongly. Off, as
    // it only slows writes. Set it for benchmarks, whose figures use 500 µs. See journal/yardsticks.md.
    #[serde(default, with = "time_text", skip_serializing_if = "Duration::is_zero")]
    pub sync_latency: Duration,
    /// How long a process polls for more work before it sleeps.
    #[serde(default = "default_poll", with = "time_text")]
    pub poll: Duration,
    /// See [`Sharing`].
    #[serde(default)]
    pub sharing: Sharing,
    /// See [`Population`].
    #[serde(default)]
    pub population: Population,
    /// See [`ReadAhead`].
    #[serde(default)]
    pub read_ahead: ReadAhead,
    /// See [`Fence`].
    #[serde(default)]
    pub fence: Fence,
    /// The most bytes a second that a server sends to resync its partners, and the most that it rereads.
    // A limit leaves room on a link that others share; no gain was measured. Off, as the pacer
    // already yields to callers, and a shard has one copy for longer. Set it if healing must stay
    // under a fixed rate. See journal/one-pacer.md.
    #[serde(default = "default_resync_rate", with = "size_text")]
    #[serde(skip_serializing_if = "is_default_resync_rate")]
    pub resync_rate: u64,
    /// How long a server may stay away before its shards are mirrored elsewhere.
    #[serde(default = "default_remirror_after", with = "time_text")]
    pub remirror_after: Duration,
    /// How often every stored block is read and compared. Zero is never.
    #[serde(default = "default_scrub_period", with = "time_text")]
    pub scrub_period: Duration,
    /// With more servers than this, their notes go through gatherers. See [`Self::gathering`].
    // A lower one puts gatherers into a small cluster, for a trial. Off, as they gain nothing there,
    // and each write takes two more hops. Raise it if the coordinators' network has room for every
    // server's notes. See journal/gatherers.md.
    pub gather_above: Option<u32>,
    /// The most servers in a gatherer's group.
    pub gather_group: Option<u32>,
    /// The coordinators.
    #[serde(default, rename = "coordinator")]
    pub coordinators: Vec<CoordinatorEntry>,
    /// The storage servers.
    #[serde(default, rename = "server")]
    pub servers: Vec<ServerEntry>,
    /// The revocations that [`Self::as_of`] took from a map. They are no part of the text.
    #[serde(skip)]
    pub revoked: BTreeSet<Serial>,
    /// Each server's address in the last map that it learnt from. No part of the text either.
    #[serde(skip)]
    pub mapped_addresses: BTreeMap<ServerId, String>,
}

fn default_credentials() -> PathBuf {
    CREDENTIALS_DIR.into()
}

fn default_ram() -> u64 {
    256 * bytesize::MIB
}

fn default_poll() -> Duration {
    Duration::from_micros(500)
}

fn is_default_resync_rate(rate: &u64) -> bool {
    *rate == default_resync_rate()
}

fn default_resync_rate() -> u64 {
    u64::from(ServerSettings::default().resync_blocks_per_s) * BLOCK_SIZE as u64
}

fn default_remirror_after() -> Duration {
    ServerSettings::default().remirror_after
}

fn default_scrub_period() -> Duration {
    ServerSettings::default().scrub_period
}

impl ClusterFile {
    /// A new cluster with a random id and default settings. Ids count from 0 in the order given.
    pub fn new(
        coordinators: impl IntoIterator<Item = Address>,
        servers: impl IntoIterator<Item = Address>,
    ) -> Self {
        let coordinator = |(id, address)| CoordinatorEntry { id, address, metrics: None };
        let server = |(id, address)| ServerEntry::new(ServerId(id), address);
        Self {
            id: ClusterId(random::number()),
            credentials: default_credentials(),
            credential: None,
            encryption: Encryption::default(),
            metrics_tokens: Vec::new(),
            open_metrics: false,
            trial: false,
            shards: None,
            ram: default_ram(),
            threads: None,
            flash_latency: Duration::ZERO,
            flash_cache: 0,
            disk_latency: Duration::ZERO,
            sync_latency: Duration::ZERO,
            poll: default_poll(),
            sharing: Sharing::default(),
            population: Population::default(),
            read_ahead: ReadAhead::default(),
            fence: Fence::default(),
            resync_rate: default_resync_rate(),
            remirror_after: default_remirror_after(),
            scrub_period: default_scrub_period(),
            gather_above: None,
            gather_group: None,
            coordinators: (0..).zip(coordinators).map(coordinator).collect(),
            servers: (0..).zip(servers).map(server).collect(),
            revoked: BTreeSet::new(),
            mapped_addresses: BTreeMap::new(),
        }
    }

    /// Reads and validates the file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, FileError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path)
            .map_err(|cause| FileError::Read { path: path.into(), cause })?;
        let file = Self::parse(&text);
        Ok(file.map_err(|cause| FileError::In { path: path.into(), cause: cause.into() })?.at(path))
    }

    /// The file as it reads when it is at `path`, with its credentials' place made absolute.
    #[must_use]
    pub fn at(self, path: impl AsRef<Path>) -> Self {
        Self { credentials: directory_of(path.as_ref()).join(&self.credentials), ..self }
    }

    /// Reads and validates a file's text.
    pub fn parse(text: &str) -> Result<Self, FileError> {
        let file: Self = toml::from_str(text).map_err(|error| FileError::Syntax(error.into()))?;
        file.validate()?;
        Ok(file)
    }

    /// The file's text. Only a trial's spells out the tuning keys that have their defaults.
    pub fn to_toml(&self) -> String {
        let text_of = |file: &Self| toml::to_string(file).expect("every field has a TOML form");
        let defaults = text_of(&Self::new([], []));
        let is_noise = |line: &str| {
            line.split_once(" = ").is_some_and(|(key, _)| TUNING_KEYS.contains(&key))
                && defaults.split_inclusive('\n').any(|it| it == line)
        };
        text_of(self).split_inclusive('\n').filter(|it| self.trial || !is_noise(it)).collect()
    }

    /// Validates it, then replaces the file at `path` in one durable step. Credentials beside it
    /// are named by a relative path, so that the two can be copied together.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), FileError> {
        let path = path.as_ref();
        self.validate()?;
        let beside = self.credentials.strip_prefix(directory_of(path));
        let credentials = beside.map_or(self.credentials.clone(), Path::to_owned);
        replace_file(path, Self { credentials, ..self.clone() }.to_toml().as_bytes())
            .map_err(|cause| FileError::Write { path: path.into(), cause })
    }

    /// Adds the servers that have joined since it was written. Its own addresses stand, unless the
    /// map moves a server away from one: a running process does not read its file again.
    pub fn learn_servers(&mut self, servers: &Servers) {
        for (&id, info) in &servers.by_id {
            let before = self.mapped_addresses.insert(id, info.address.clone());
            let Ok(address) = info.address.parse() else { continue };
            match self.servers.iter_mut().find(|entry| entry.id == id) {
                Some(entry) if before.as_deref() == Some(entry.address.as_str()) => {
                    entry.address = address;
                }
                Some(_) => {}
                None => {
                    let domain = info.domain.clone();
                    self.servers.push(ServerEntry { domain, ..ServerEntry::new(id, address) });
                }
            }
        }
    }

    /// The file with the servers that `map` needs, and no others, and with its revocations.
    #[must_use]
    pub fn as_of(&self, map: &ClusterMap) -> Self {
        let mut file = self.clone();
        file.revoked.extend(&map.revoked);
        file.learn_servers(&map.servers);
        file.servers.retain(|it| map.servers.by_id.contains_key(&it.id) && !map.has_retired(it.id));
        file
    }

    /// Every process, coordinators first.
    pub fn roles(&self) -> impl Iterator<Item = Role> {
        let coordinators = self.coordinators.iter().map(|entry| Role::Coordinator(entry.id));
        coordinators.chain(self.servers.iter().map(|entry| Role::Server(entry.id)))
    }

    /// Each process's address and its address for metrics, in the order of [`Self::roles`].
    pub fn addresses_mut(&mut self) -> impl Iterator<Item = (&mut Address, &mut Option<Address>)> {
        let coordinators =
            self.coordinators.iter_mut().map(|it| (&mut it.address, &mut it.metrics));
        coordinators.chain(self.servers.iter_mut().map(|it| (&mut it.address, &mut it.metrics)))
    }

    /// The entry of server `id`.
    pub fn server(&self, id: ServerId) -> Result<&ServerEntry, FileError> {
        self.servers.iter().find(|entry| entry.id == id).ok_or(FileError::NoSuchServer(id))
    }

    /// A server's cache RAM, in bytes.
    pub fn ram_of(&self, server: &ServerEntry) -> u64 {
        server.ram.unwrap_or(self.ram)
    }

    /// The entry of coordinator `id`.
    pub fn coordinator(&self, id: u32) -> Result<&CoordinatorEntry, FileError> {
        let entry = self.coordinators.iter().find(|entry| entry.id == id);
        entry.ok_or(FileError::NoSuchCoordinator(id))
    }

    /// The settings that a server's state machine takes.
    pub fn server_settings(&self) -> ServerSettings {
        let blocks = self.resync_rate / BLOCK_SIZE as u64;
        ServerSettings {
            sharing: self.sharing,
            population: self.population,
            fence: self.fence,
            resync_blocks_per_s: u32::try_from(blocks).unwrap_or(u32::MAX),
            remirror_after: self.remirror_after,
            scrub_period: self.scrub_period,
            ..ServerSettings::default()
        }
    }

    /// When its servers have gatherers.
    pub fn gathering(&self) -> Gathering {
        let (usual, count) = (Gathering::default(), |it: u32| it as usize);
        let above = self.gather_above.map_or(usual.above, count);
        Gathering { above, group: self.gather_group.map_or(usual.group, count) }
    }

    pub(crate) fn failure_domains(&self) -> Result<Vec<(ServerId, String)>, FileError> {
        let any_named = self.servers.iter().any(|entry| entry.domain.is_some());
        let domain_of = |entry: &ServerEntry| match entry.plain_domain() {
            Some(domain) => Ok((entry.id, domain)),
            None if any_named => Err(FileError::MissingDomain(entry.id)),
            None => Ok((entry.id, entry.id.to_string())),
        };
        self.servers.iter().map(domain_of).collect()
    }
}

fn directory_of(file: &Path) -> PathBuf {
    let mut path = path::absolute(file).unwrap_or_else(|_| file.into());
    path.pop();
    path
}
