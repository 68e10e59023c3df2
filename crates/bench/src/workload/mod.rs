//! Generated streams of page accesses.

/// A generated load.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize, serde::Deserialize,
)]
pub enum Workload {
    /// The reference load: 10 storage reads to 5 evictions to 1 write
    Larkspur,
}
