//! What a start does only for the data of earlier releases.

pub mod barriers;
pub mod converted;
