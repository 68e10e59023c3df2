//! What keeps a coordinator's recovery from ending.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    /// Two disks hold different histories, and only an operator can choose between them.
    #[error(
        "{0}; neither is erased; start each coordinator on its own latest directory, \
         or stop those of the wrong history, move their directories aside, and keep them"
    )]
    Parted(String),
    #[error("{0}")]
    Other(String),
}

impl Obstacle {
    pub fn has_parted(&self) -> bool {
        matches!(self, Self::Parted(_))
    }
}

impl From<String> for Obstacle {
    fn from(why: String) -> Self {
        Self::Other(why)
    }
}

impl From<&str> for Obstacle {
    fn from(why: &str) -> Self {
        Self::Other(why.into())
    }
}
