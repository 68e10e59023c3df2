//! Several nodes move money between accounts on one volume, with no locks and no log.
//!
//! ```sh
//! cargo run --example ledger -- cluster.toml bank 1000   # 1,000 transfers; run several at once
//! cargo run --example ledger -- cluster.toml bank total  # once they have ended, or were killed
//! ```
//!
//! An account is one block, and only a write of one block is atomic. So a transfer takes the money
//! out and records where it is going in one write. Any node can then finish it, and the receiver
//! remembers each sender's last transfer, so that it is paid once however many nodes try.

use std::array;

use anyhow::{Context, bail};
use onecopy_client::{BLOCK_SIZE, Client, ClusterFile, Error, Options, Result, Volume};
use rand::random_range;

/// They are the first blocks of the volume.
pub const ACCOUNTS: usize = 16;
/// What an account holds before it is first written.
pub const OPENING_BALANCE: u64 = 1000;

struct Account {
    balance: u64,
    /// How many transfers it has begun. The last is of `owed` to `payee`, until that is zero.
    sent: u64,
    owed: u64,
    payee: u64,
    /// For each sender, the number of its last transfer that was paid in.
    received: [u64; ACCOUNTS],
}

impl Account {
    fn decode(block: &[u8]) -> Self {
        let word = |at: usize| u64::from_le_bytes(block.as_chunks().0[at]);
        let (balance, received) = (word(0) ^ OPENING_BALANCE, array::from_fn(|at| word(4 + at)));
        Self { balance, sent: word(1), owed: word(2), payee: word(3), received }
    }

    fn encode(&self) -> Vec<u8> {
        let head = [self.balance ^ OPENING_BALANCE, self.sent, self.owed, self.payee];
        let mut block =
            Vec::from_iter(head.iter().chain(&self.received).flat_map(|it| it.to_le_bytes()));
        block.resize(BLOCK_SIZE, 0);
        block
    }
}

/// Applies `change` to an account as it is now, unless that returns false. Tells whether it did.
fn update(bank: &Volume, id: u64, change: impl Fn(&mut Account) -> bool) -> Result<bool> {
    loop {
        let page = bank.read(id)?;
        let mut account = Account::decode(&page[..]);
        if !change(&mut account) {
            return Ok(false);
        }
        match bank.write_if(id, &account.encode(), page.version()) {
            Err(Error::Conflict { .. }) => {}
            result => return result.map(|_| true),
        }
    }
}

/// Begins a transfer, unless the account lacks the money or has one unfinished.
pub fn withdraw(bank: &Volume, from: u64, to: u64, amount: u64) -> Result<bool> {
    update(bank, from, |it| {
        let is_possible = it.owed == 0 && it.balance >= amount;
        if is_possible {
            (it.balance, it.sent, it.owed, it.payee) =
                (it.balance - amount, it.sent + 1, amount, to);
        }
        is_possible
    })
}

/// Finishes an account's transfer, whoever began it.
fn settle(bank: &Volume, from: u64) -> Result<()> {
    let Account { sent, owed, payee, .. } = Account::decode(&bank.read(from)?[..]);
    if owed > 0 {
        update(bank, payee, |it| {
            it.balance += owed;
            std::mem::replace(&mut it.received[from as usize], sent) < sent
        })?;
        update(bank, from, |it| it.sent == sent && std::mem::take(&mut it.owed) > 0)?;
    }
    Ok(())
}

/// Makes one transfer between accounts drawn at random.
pub fn transfer(bank: &Volume) -> Result<()> {
    loop {
        let [from, to] = [(); 2].map(|()| random_range(0..ACCOUNTS as u64));
        let has_begun = withdraw(bank, from, to, random_range(1..=100))?;
        settle(bank, from)?;
        if has_begun {
            return Ok(());
        }
    }
}

/// Finishes what dead nodes left, and tells each balance. No transfer may be running.
pub fn balances(bank: &Volume) -> Result<Vec<u64>> {
    (0..ACCOUNTS as u64).try_for_each(|id| settle(bank, id))?;
    let pages = bank.read_many(0..ACCOUNTS as u64)?;
    Ok(pages.iter().map(|page| Account::decode(&page[..]).balance).collect())
}

fn main() -> anyhow::Result<()> {
    let [file, volume, work] = &Vec::from_iter(std::env::args().skip(1))[..] else {
        bail!("usage: ledger CLUSTER_FILE VOLUME TRANSFERS|total");
    };
    let bank = Client::connect(&ClusterFile::load(file)?, Options::default())?.volume(volume)?;
    if work == "total" {
        let balances = balances(&bank)?;
        println!("{balances:?} add up to {}", balances.iter().sum::<u64>());
    } else {
        let count: u64 = work.parse().context("give a number of transfers, or `total`")?;
        (0..count).try_for_each(|_| transfer(&bank))?;
        println!("made {count} transfers");
    }
    Ok(())
}
