//! Power cuts after every write and sync, recovery's own included.

use std::time::Duration;

use onecopy_wire::{BlockAddr, Version, VolumeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::driver::{Driver, block};
use super::medium::{Image, Medium};
use super::model::{Change, Model};
use crate::Store;
use crate::format::Head;

/// What a crash may leave: `durable`, and a prefix of `in_doubt`.
struct Allowed {
    durable: Model,
    in_doubt: Vec<Change>,
}

impl Allowed {
    fn of(driver: &Driver) -> Self {
        let in_doubt = driver.in_doubt.iter().map(|&(_, change)| change).collect();
        Self { durable: driver.durable.clone(), in_doubt }
    }

    fn held_by(&self, store: &Store) -> Model {
        let (mut model, mut changes) = (self.durable.clone(), self.in_doubt.iter());
        while !model.resembles(store) {
            model.apply(
                *changes.next().expect("the store holds a prefix with all that was durable"),
            );
        }
        model
    }

    /// Cuts power at `step` in each way: all writes lost, one lost or torn, many lost or torn.
    fn check(&self, step: &Image, rng: &mut SmallRng) {
        let count = step.unsynced.len();
        let one = rng.random_range(0..count.max(1));
        let mixed: Vec<f64> = (0..count).map(|_| [0.0, 0.5, 1.0][rng.random_range(0..3)]).collect();
        let ways: [&dyn Fn(usize) -> f64; 5] = [
            &|_| 0.0,
            &|at| if at == one { 0.0 } else { 1.0 },
            &|at| if at == one { 0.9 } else { 1.0 },
            &|at| if at + 1 == count { 1.0 } else { 0.0 },
            &|at| mixed[at],
        ];
        for kept in &ways[..if count == 0 { 1 } else { ways.len() }] {
            let store = Medium::of(step.cut(rng, kept)).open().unwrap();
            let model = self.held_by(&store);
            Driver::new(store, model).assert_contents();
        }
    }
}

/// Runs a store for at least `steps`, and returns the device in the middle of a commit.
fn live(
    driver: &mut Driver,
    medium: &Medium,
    rng: &mut SmallRng,
    blocks: u64,
    steps: usize,
) -> (Image, Allowed) {
    let mut step = 0;
    loop {
        let before = Allowed::of(driver);
        driver.random_step(rng, blocks);
        let passed = medium.take_steps();
        step += 1;
        if let Some(first) = passed.first() {
            if step >= steps {
                return (first.clone(), before);
            }
            before.check(first, rng);
            Allowed::of(driver).check(&medium.image(), rng);
        }
    }
}

/// Returns the device as the last life left it.
fn crash_again_and_again(seed: u64, blocks: u64, lives: usize, steps: usize) -> Image {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut allowed = Allowed { durable: Model::default(), in_doubt: Vec::new() };
    let (mut image, mut counter) = (Image::default(), 0);
    for _ in 0..lives {
        let medium = Medium::of(image);
        medium.take_steps();
        let store = medium.open().unwrap();
        medium.take_steps().iter().for_each(|step| allowed.check(step, &mut rng));
        // What a restart finds counts as durable from then on.
        let model = allowed.held_by(&store);
        let mut driver = Driver::restarted(counter, store, model);
        Allowed::of(&driver).check(&medium.image(), &mut rng);
        (image, allowed) = live(&mut driver, &medium, &mut rng, blocks, steps);
        counter = driver.fresh_number();
        if rng.random() {
            image = image.cut(&mut rng, |_| 0.995);
        } else {
            // A killed process leaves what it had sent in the device's cache.
            image.unsynced.retain(|_| rng.random_bool(0.9));
        }
    }
    image
}

#[test]
fn a_power_cut_leaves_a_prefix_however_soon_the_next_follows() {
    for seed in 0..8 {
        crash_again_and_again(seed, 6, 30, 15);
    }
}

#[test]
fn a_power_cut_leaves_a_prefix_while_the_journal_is_swept() {
    let image = crash_again_and_again(1, 50, 6, 2500);
    let mut heads = (0..2).filter_map(|slot| Head::decode(&image.durable[&slot]).ok());
    assert!(heads.any(|head| head.start.offset > 0), "no sweep finished");
}

#[test]
fn a_block_that_is_never_published_outlives_a_sweep() {
    let medium = Medium::of(Image::default());
    let mut driver = Driver::on(&medium);
    driver.change(Change::Copy(block(999), (Version(1), Some(0))));
    (0..1000).for_each(|_| driver.write([0]));
    let image = medium.image();
    assert!(Head::decode(&image.durable[&0]).unwrap().start.offset > 0, "no sweep finished");
    Driver::new(Medium::of(image).open().unwrap(), driver.durable).assert_contents();
}

#[test]
fn a_power_cut_while_space_is_given_back_or_taken_again_loses_nothing() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let mut driver = Driver::on(&medium);
    let doomed = |number| BlockAddr::new(VolumeId(2), number);
    for number in 0..9000 {
        driver.set(if number % 90 == 0 { block(number) } else { doomed(number) }, true);
        if number % 500 == 499 {
            driver.wait();
        }
    }
    driver.change(Change::Drop(VolumeId(2)));
    driver.wait();
    medium.take_steps();
    for _ in 0..20 {
        driver.set(block(0), true);
        let allowed = Allowed::of(&driver);
        driver.wait();
        driver.poll(Duration::from_millis(10));
        medium.take_steps().iter().for_each(|step| allowed.check(step, &mut rng));
    }
    driver.idle();
    let image = medium.image();
    assert!(image.holes.len() > 2000, "only {} slots were given back", image.holes.len());

    // The medium refuses a write to a hole, and the file has no cause to grow.
    let medium = Medium::of(image.cut(&mut rng, |_| 1.0));
    let counter = driver.fresh_number();
    let mut driver = Driver::restarted(counter, medium.open().unwrap(), driver.model);
    (0..16).for_each(|round| driver.write(round * 500..round * 500 + 500));
    driver.assert_contents();
    assert!(medium.image().slots <= image.slots && medium.image().holes.len() < 2000);
}
