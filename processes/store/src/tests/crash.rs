//! What a power cut does to a device, and what a store must hold after it.

use rand::Rng;
use rand::rngs::SmallRng;

use super::driver::Driver;
use super::medium::{Image, Medium};
use super::model::{Change, Model};
use crate::Tiers;

/// What a crash may leave: `durable`, and a prefix of `in_doubt`.
pub struct Allowed {
    pub durable: Model,
    pub in_doubt: Vec<Change>,
}

impl Allowed {
    pub fn of(driver: &Driver) -> Self {
        let in_doubt = driver.in_doubt.iter().map(|&(_, change)| change).collect();
        Self { durable: driver.durable.clone(), in_doubt }
    }

    pub fn held_by(&self, store: &Tiers) -> Model {
        let (mut model, mut changes) = (self.durable.clone(), self.in_doubt.iter());
        while !model.resembles(store) {
            model.apply(
                *changes.next().expect("the store holds a prefix with all that was durable"),
            );
        }
        model
    }

    /// Cuts power at `step` in each way, and checks what a start finds.
    pub fn check(&self, step: &Image, rng: &mut SmallRng) {
        for image in cuts(step, rng) {
            let store = Medium::of(image).open().unwrap();
            let model = self.held_by(&store);
            Driver::new(store, model).assert_contents();
        }
    }
}

/// What a power cut at `step` may leave: all writes lost, one lost or torn, only one copy of the
/// head kept, both torn, many lost or torn.
pub fn cuts(step: &Image, rng: &mut SmallRng) -> Vec<Image> {
    let count = step.unsynced.len();
    let one = rng.random_range(0..count.max(1));
    let mixed: Vec<f64> = (0..count).map(|_| [0.0, 0.5, 1.0][rng.random_range(0..3)]).collect();
    let ways: [&dyn Fn(usize) -> f64; 6] = [
        &|_| 0.0,
        &|at| if at == one { 0.0 } else { 1.0 },
        &|at| if at == one { 0.9 } else { 1.0 },
        &|at| if at + 1 == count { 1.0 } else { 0.0 },
        &|at| if at + 2 >= count { 0.9 } else { 1.0 },
        &|at| mixed[at],
    ];
    ways[..if count == 0 { 1 } else { ways.len() }].iter().map(|kept| step.cut(rng, kept)).collect()
}
