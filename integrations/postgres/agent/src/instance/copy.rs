//! What a copy of an instance's volume becomes. It has the original's settings and identity, so as
//! it is, it would write to the original's archive and use up its slots on other servers.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::{env, iter};

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::ClusterFile;
use onecopy_os::random;
use onecopy_wire::map::{ClusterMap, Volume};

use super::REBUILD;
use super::blocks::Blocks;
use super::head::{Head, Label};
use super::layout::{Kind, SLOTS, WAL, children, kind, unless_missing};
use super::run::Run;
use super::settings::{include_others, postgres, set, setting};
use super::skeleton::{Occasion, Skeleton};
use super::wal::{self, Segments};

/// The settings by which it could act for the original, each with its harmless value.
const HARMLESS: [(&str, &str); 6] = [
    ("archive_mode", "off"),
    ("archive_cleanup_command", ""),
    ("recovery_end_command", ""),
    ("primary_conninfo", ""),
    ("primary_slot_name", ""),
    ("sync_replication_slots", "off"),
];
/// An instance that takes the original's place turns them off by itself, if it has any.
const NO_SUBSCRIPTIONS: (&str, &str) = ("max_logical_replication_workers", "0");
/// These name the original's archive and standbys.
const EMPTY_IF_SEPARATE: [&str; 5] = [
    "archive_command",
    "archive_library",
    "restore_command",
    "synchronous_standby_names",
    "synchronized_standby_slots",
];
/// A primary ignores those of an earlier recovery, but a standby would stop following at them.
const NO_TARGET: [(&str, &str); 6] = [
    ("recovery_target", ""),
    ("recovery_target_lsn", ""),
    ("recovery_target_name", ""),
    ("recovery_target_time", ""),
    ("recovery_target_xid", ""),
    ("recovery_target_timeline", "latest"),
];
/// `DROP SUBSCRIPTION` would drop the original's slot, and a worker would use that up. Only a prepared
/// transaction can hold a lock, and it would for ever.
const LEAVE_PUBLISHERS: &str = "BEGIN READ WRITE; SET LOCAL lock_timeout = 1000; \
    UPDATE pg_catalog.pg_subscription SET subenabled = false, subslotname = NULL; COMMIT\n";
/// Where a segment's first page has the system's identifier.
const IDENTIFIER: u64 = 24;
/// It is in the environment of the PostgreSQL that [`recover`] runs, and so of its agent.
const SEPARATING: &str = "ONECOPY_SEPARATING";

#[derive(PartialEq, Eq)]
pub enum Role {
    /// It goes on as it was.
    Original,
    /// The same, but with [`HARMLESS`] settings.
    Harmless,
    Standby {
        primary: String,
        slot: String,
    },
    Separate,
}

/// How a volume relates to the one on which its instance last ran.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kinship {
    Own,
    /// It was that one's replica, and its promotion has said that it takes over.
    Promoted,
    Clone,
    /// A `rebuild` that was to make it a separate instance was cut short.
    HalfSeparate,
    /// It was imported or flattened, and the original is in this cluster, and attached.
    BesideOriginal,
    /// Nothing tells whether the original still runs.
    Restored,
}

impl Kinship {
    pub fn of(file: &ClusterFile, map: &ClusterMap, volume: &Volume, skeleton: &Skeleton) -> Self {
        let is_attached = |id| map.volumes.attachment(id).is_some();
        let source = map.volumes.pairing(volume.id).map(|it| (it.cluster, it.volume));
        match skeleton.home {
            _ if skeleton.lineage.is_some_and(|it| it.is_separating) => Self::HalfSeparate,
            Some(home) if home == (file.id, volume.id) => Self::Own,
            Some(home) if Some(home) == source => Self::Promoted,
            _ if source.is_some() => Self::Restored,
            _ if map.volumes.clones.0.contains_key(&volume.id) => Self::Clone,
            Some((cluster, id)) if cluster == file.id && is_attached(id) => Self::BesideOriginal,
            None if volume.attachment.is_some() => Self::Own,
            _ => Self::Restored,
        }
    }

    /// Call it once the working directory has the skeleton's settings.
    pub fn choose(self, asked: Option<Role>, skeleton: &Skeleton) -> Result<Role> {
        Ok(match (self, asked) {
            (Self::Own, Some(Role::Standby { .. } | Role::Separate)) => bail!(
                "an instance has run on it, so it is no fresh copy; clone or import a snapshot, \
                 and name that volume"
            ),
            (Self::HalfSeparate, Some(Role::Standby { .. } | Role::Original)) => bail!(
                "it was being made a separate instance; finish that with --separate, or make \
                 another copy"
            ),
            (_, Some(role)) => role,
            (Self::Restored, None) if may_act_for_original(skeleton)? => bail!(
                "its instance last ran on another volume, and may write to that one's archive or \
                 use its slots. For a drill or a test, add --separate. If the original is gone for \
                 good, add --as-original"
            ),
            (Self::Own | Self::Promoted | Self::Restored, None) => Role::Original,
            (Self::BesideOriginal, None) => {
                println!(
                    "The original's volume is still attached, so this copy will not act for it. \
                     To replace the original, rebuild with --as-original before the first start."
                );
                Role::Harmless
            }
            (Self::Clone | Self::HalfSeparate, None) => Role::Separate,
        })
    }
}

/// Settings that this host cannot read count as harmful.
fn may_act_for_original(skeleton: &Skeleton) -> Result<bool> {
    for (name, harmless) in HARMLESS {
        if setting(name)?.is_none_or(|it| it != harmless) {
            return Ok(true);
        }
    }
    // Its command line may have turned archiving on.
    let has_archived = skeleton.paths().any(|it| it.ends_with(".done") || it.ends_with(".ready"));
    let files = Vec::from_iter(skeleton.paths().filter(|it| kind(it) == Kind::Settings));
    Ok(has_archived || include_others(&files)?)
}

/// Refuses a start that would run a separate instance under the original's identifier.
pub fn check_is_finished(skeleton: &Skeleton, run: &Run) -> Result<()> {
    let is_half = run.origin.is_separating || skeleton.lineage.is_some_and(|it| it.is_separating);
    ensure!(
        !is_half || env::var_os(SEPARATING).is_some(),
        "it has not yet become a separate instance; empty the directory, and run {REBUILD} again"
    );
    Ok(())
}

impl Role {
    /// Edits a directory that was just rebuilt from the volume of this name. Its first start stores that.
    pub fn set_up(&self, name: &str) -> Result<()> {
        if *self == Self::Original {
            return Ok(());
        }
        let mut settings = Vec::from(HARMLESS);
        // A primary knows its synchronous standbys by that name.
        settings.extend([NO_SUBSCRIPTIONS, ("cluster_name", name)]);
        match self {
            // A primary has no use for those, and its operator may name one to make it a standby.
            Self::Harmless if !fs::exists("standby.signal")? => {
                for name in ["primary_conninfo", "primary_slot_name"] {
                    if setting(name)?.is_some_and(|it| it.is_empty()) {
                        settings.retain(|it| it.0 != name);
                    }
                }
            }
            Self::Original | Self::Harmless => {}
            Self::Standby { primary, slot } => {
                settings.retain(|it| !it.0.starts_with("primary_"));
                settings.extend([("primary_conninfo", &**primary), ("primary_slot_name", slot)]);
                settings.extend(NO_TARGET);
            }
            Self::Separate => settings.extend(EMPTY_IF_SEPARATE.into_iter().zip(iter::repeat(""))),
        }
        // Even one that is harmless now may not be so once this host has all included files.
        for (name, value) in settings {
            set(name, value)?;
            // It may have a password.
            let shown = if name == "primary_conninfo" && !value.is_empty() { "..." } else { value };
            println!("postgresql.auto.conf now has {name} = '{shown}'");
        }
        if *self != Self::Harmless {
            children(SLOTS)?.iter().try_for_each(fs::remove_dir_all)?;
            for signal in ["standby.signal", "recovery.signal"] {
                unless_missing(fs::remove_file(signal))?;
            }
        }
        if let Self::Standby { .. } = self {
            File::create("standby.signal")?;
        }
        Ok(())
    }
}

/// Brings the working directory's instance to a clean stop, with no network and no background process.
pub fn recover(head: &Head) -> Result<()> {
    // This host may have less memory than the original's.
    let mut options = vec!["--single", "--shared_buffers=128MB", "--huge_pages=off"];
    options.push("--exit_on_error=on");
    let needed = head.recovery_options();
    // Its settings lie outside the directory, or include a file that this host has yet to get.
    if setting("port")?.is_none() {
        options.extend(["--config_file=/dev/null", "--shared_preload_libraries=onecopy"]);
        options.extend(needed.iter().map(String::as_str));
    }
    let output = postgres(&options, &["template0"], &[(SEPARATING, "1")], LEAVE_PUBLISHERS)?;
    let log = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "PostgreSQL could not recover the copy:\n{}", log.trim());
    Ok(())
}

/// Call it after [`recover`]. The log starts afresh, as after a conversion, with the checkpoint's
/// segment as a file. One write of the head makes that count, and the directory is then of no use.
pub fn give_new_identity(blocks: &mut Blocks) -> Result<()> {
    let Label::Head(mut head, lists) = Label::read(&blocks.volume)? else {
        bail!("it has no head")
    };
    ensure!(head.is_stopped_primary(), "its instance has not stopped cleanly");
    let mut skeleton = Skeleton::load(blocks, head.skeleton)?;
    blocks.space.require_lists(lists)?;
    blocks.space.reset(&skeleton.lengths())?;

    let (segments, identifier) = (head.wal.segments, random::number() >> 1);
    for path in children(WAL)?.into_iter().filter(|it| kind(it) == Kind::Segment) {
        let is_needed = Segments::timeline(&path) == head.timeline()
            && segments.start(&path) >= head.redo_segment();
        let changed = match is_needed {
            true => File::options()
                .write(true)
                .open(&path)
                .and_then(|file| file.write_all_at(&identifier.to_ne_bytes(), IDENTIFIER)),
            false => fs::remove_file(&path),
        };
        changed.context(path)?;
    }
    for directory in ["archive_status", "summaries"] {
        children(&format!("{WAL}/{directory}"))?.iter().try_for_each(fs::remove_file)?;
    }
    head.set_identifier(identifier);
    head.instance = random::number();
    skeleton.lineage.iter_mut().for_each(|it| it.is_separating = false);
    head.wal = wal::start_afresh(blocks, &head.wal, random::number())?;
    head.skeleton = skeleton.save(blocks, Occasion::Conversion(segments))?;
    head.write(blocks)
}
