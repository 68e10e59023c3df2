//! A channel whose receiver can sleep in `poll`, beside other descriptors.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use onecopy_os::Bell;

pub struct Post<T> {
    sender: Sender<T>,
    bell: Arc<Bell>,
}

/// Its descriptor is readable from a letter's arrival until [`Self::note_wake_up`].
pub struct Letterbox<T> {
    receiver: Receiver<T>,
    bell: Arc<Bell>,
}

pub fn channel<T>() -> io::Result<(Post<T>, Letterbox<T>)> {
    let ((sender, receiver), bell) = (mpsc::channel(), Arc::new(Bell::new()?));
    Ok((Post { sender, bell: Arc::clone(&bell) }, Letterbox { receiver, bell }))
}

impl<T> Post<T> {
    pub fn send(&self, letter: T) {
        // Fails only once the other side has ended, and wants no more.
        let _ = self.sender.send(letter);
        self.bell.ring();
    }
}

impl<T> Clone for Post<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), bell: Arc::clone(&self.bell) }
    }
}

impl<T> Letterbox<T> {
    pub fn take(&self) -> Option<T> {
        self.receiver.try_recv().ok()
    }

    /// Call it after a sleep, and before taking the letters.
    pub fn note_wake_up(&self) {
        self.bell.silence();
    }
}

impl<T> AsFd for Letterbox<T> {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.bell.as_fd()
    }
}
