//! Times one speed goal: its contenders take turns, each run on a new cluster.

mod faults;
mod hits;
mod interrupts;
mod larkspur;
mod network;
mod table;
mod watched;
mod writes;

use std::path::PathBuf;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use onecopy_cluster::{parse_size, parse_time};
use onecopy_compare::Report;
use onecopy_launch::cores;
use onecopy_os::flush;

use self::faults::Fault;
use self::table::Column;
use crate::onecopy::{Build, clean_up_on_signal};

#[derive(clap::Args)]
pub struct Options {
    goal: Goal,
    /// Paths of `onecopy`, each with any flags for its `up` in the same word. The first is the
    /// baseline [default: the one beside this program]
    #[arg(value_parser = Build::parse)]
    builds: Vec<Build>,
    /// How often each contender runs
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    runs: u16,
    /// How long each run measures
    #[arg(long, default_value = "3s", value_parser = parse_time)]
    duration: Duration,
    /// Each server's RAM. The data follows it, so less fills sooner [default: 52MiB, or 80MiB in the
    /// twelfth, or 8GiB in the full one]
    #[arg(long, value_parser = parse_size)]
    ram: Option<u64>,
    /// One of `bench`'s, in place of the goal's own
    #[arg(long)]
    workload: Option<String>,
    /// Put the twelfth on tmpfs, with flushes of this length, as if each process had a disk
    #[arg(long, value_parser = parse_time)]
    sync_latency: Option<Duration>,
    /// Reads a second, in place of the open-loop rate that the goal sets
    #[arg(long)]
    rate: Option<u32>,
    /// Nodes in the Larkspur cluster, in place of those that suit the cores. Servers and rate follow
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// A directory on a real disk
    #[arg(long, default_value = "/var/tmp")]
    disk: PathBuf,
    /// Run only the contenders whose names contain one of these
    #[arg(long, value_delimiter = ',')]
    only: Vec<String>,
}

#[derive(Clone, Copy, ValueEnum)]
enum Goal {
    /// Hits with shipped evictions at one server on 8 cores, and with one lane, beside memcached
    OneServer,
    /// 2 servers and 12 nodes, flat out
    TwoServers,
    /// 36 servers and 12 nodes at 500,000 reads a second, beside the bare messages
    Peak,
    /// A third of that, encrypted and at an MTU of 1,500
    Third,
    /// A twelfth of it on 3 servers and 4 nodes, as `third` but on a real disk
    Twelfth,
    /// The twelfth with 8 GiB of RAM in each server, under `ram-hits`. Its data takes 24 GiB
    FullTwelfth,
    /// That, alone and beside `top`, a scrape each second and audits
    Watched,
    /// The twelfth with a server stopped
    MirrorDown,
    /// The twelfth with the leading coordinator killed, frozen or slowed
    Coordinator,
    /// One write at a time on the twelfth's cluster, beside the bare write, and its bytes on all disks
    OneWrite,
    /// One caller's `read` and `write_if` of one block there
    WriteIf,
    /// The peak's cluster at 60% of the baseline's flat-out rate
    Sixty,
    /// Its highest rate with a RAM-hit mean of 100 µs
    Highest,
    /// It flat out, and with 16 times as many requests in flight
    FlatOut,
    /// The peak with the victim cache off and on
    VictimCache,
    /// The peak, calm and with a server killed
    Kill,
    /// The peak, calm and with a server frozen
    Freeze,
    /// Both, at 60% of the baseline's flat-out rate
    SickServer,
    /// The peak's cluster flat out, while one server after another pauses for 150 ms
    Pauses,
    /// One read at a time from a real disk and from tmpfs
    DiskRead,
    /// 60% of what the baseline sustains on a real disk, there and on tmpfs
    DiskLoad,
    /// One hit at a time
    OneHit,
    /// One caller over 36 servers that are mostly idle
    Idle,
    /// 4 servers and 3 nodes, with 1% of all packets lost
    Loss,
}

/// What a goal runs and shows.
struct Contest<'a> {
    conditions: String,
    columns: &'static [Column],
    contenders: Vec<Contender<'a>>,
}

/// A name, and one run with a seed.
type Contender<'a> = (String, Box<dyn Fn(u32) -> Result<Report> + 'a>);

/// What the goals are worked out from.
struct Setting {
    options: Options,
    cores: Vec<usize>,
}

impl Setting {
    /// The builds, named `A`, `B` and so on.
    fn builds(&self) -> impl Iterator<Item = (char, &Build)> {
        ('A'..).zip(&self.options.builds)
    }

    /// A contender for each build, with `label` after its name.
    fn each_build<'a>(
        &'a self,
        label: &str,
        run: impl Fn(&Build, u32) -> Result<Report> + Clone + 'a,
    ) -> Vec<Contender<'a>> {
        let contender = |(name, build)| -> Contender<'a> {
            let run = run.clone();
            (format!("{name}{label}"), Box::new(move |seed| run(build, seed)))
        };
        self.builds().map(contender).collect()
    }

    /// What is `count` on 32 cores or more.
    fn scaled(&self, count: usize) -> usize {
        (count * self.cores.len().min(32) / 32).max(1)
    }

    fn nodes_or(&self, usual: usize) -> usize {
        self.options.nodes.map_or(usual, usize::from)
    }

    fn ram_or(&self, usual: u64) -> u64 {
        self.options.ram.unwrap_or(usual)
    }

    fn duration_flag(&self) -> String {
        format!("--duration {}ms", self.options.duration.as_millis())
    }
}

/// Nothing may have been started yet, as some goals first move to a network of their own.
pub fn run(mut options: Options) -> Result<()> {
    if options.builds.is_empty() {
        options.builds.push(Build::at(env::current_exe()?.with_file_name("onecopy")));
    }
    flush::slow_down(options.sync_latency.unwrap_or_default());
    clean_up_on_signal(options.disk.clone())?;
    let setting = Setting { options, cores: cores::left_by([])? };
    let Options { runs, ref only, .. } = setting.options;
    let Contest { conditions, columns, mut contenders } = contest(&setting)?;
    contenders.retain(|(name, _)| only.is_empty() || only.iter().any(|it| name.contains(it)));
    ensure!(!contenders.is_empty(), "--only leaves no contender");

    let mut results = Vec::from_iter(contenders.iter().map(|(name, _)| (&name[..], Vec::new())));
    let mut failures = Vec::new();
    for _ in 0..runs {
        let seed = rand::random();
        for ((name, run), (_, reports)) in contenders.iter().zip(&mut results) {
            match run(seed) {
                Ok(report) => {
                    eprintln!("{name}: {}", table::line(columns, &report));
                    reports.push(report);
                }
                Err(error) => failures.push(format!("{name}, seed {seed}: {error:#}")),
            }
        }
    }
    println!("{conditions}; {} cores of {}; runs: {runs}", setting.cores.len(), processor());
    setting.builds().for_each(|(name, build)| println!("{name} is {build}"));
    print!("{}", table::of(columns, &results));
    ensure!(failures.is_empty(), "{} runs failed:\n{}", failures.len(), failures.join("\n"));
    Ok(())
}

fn contest(setting: &Setting) -> Result<Contest<'_>> {
    match setting.options.goal {
        Goal::OneServer => hits::beside_memcached(setting),
        Goal::OneHit => Ok(hits::one_caller(setting, 2)),
        Goal::Idle => Ok(hits::one_caller(setting, 36)),
        Goal::DiskRead => Ok(hits::disk_read(setting)),
        Goal::TwoServers => Ok(larkspur::two_servers(setting)),
        Goal::Peak => Ok(larkspur::peak(setting)),
        Goal::Third => larkspur::third(setting),
        Goal::Twelfth => larkspur::twelfth(setting),
        Goal::FullTwelfth => larkspur::full_twelfth(setting),
        Goal::Watched => watched::watched(setting),
        Goal::MirrorDown => larkspur::mirror_down(setting),
        Goal::Coordinator => faults::sick_coordinator(setting),
        Goal::OneWrite => writes::one_write(setting),
        Goal::WriteIf => writes::write_if(setting),
        Goal::Sixty => larkspur::sixty(setting),
        Goal::Highest => Ok(larkspur::highest(setting)),
        Goal::FlatOut => Ok(larkspur::flat_out(setting)),
        Goal::VictimCache => Ok(larkspur::victim_cache(setting)),
        Goal::DiskLoad => larkspur::disk_load(setting),
        Goal::Kill => Ok(faults::lost_server(setting, Fault::Kill)),
        Goal::Freeze => Ok(faults::lost_server(setting, Fault::Freeze)),
        Goal::SickServer => faults::sick_server(setting),
        Goal::Pauses => Ok(faults::short_pauses(setting)),
        Goal::Loss => faults::lost_packets(setting),
    }
}

fn processor() -> String {
    let facts = fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
    let fact = |name| facts.lines().find(|it| it.starts_with(name))?.split(": ").nth(1);
    let [model, family] = ["model name", "cpu family"].map(|name| fact(name).unwrap_or("?"));
    format!("{model}, family {family}")
}
