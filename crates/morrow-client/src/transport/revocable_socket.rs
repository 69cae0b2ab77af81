//! A connection that ends when the member withdraws the address or the authority that it uses.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// Completes at the withdrawal.
pub(super) type Withdrawal = Shared<BoxFuture<'static, ()>>;

pub(super) struct RevocableSocket<S> {
    socket: S,
    /// `None` for a listed address.
    withdrawal: Option<Withdrawal>,
    is_withdrawn: bool,
}

fn create_error() -> io::Error {
    io::Error::other("the member has withdrawn this address or its authority")
}

impl<S> RevocableSocket<S> {
    /// Awaits `connect`, unless the withdrawal has happened.
    pub async fn open<E: From<io::Error>>(
        connect: impl Future<Output = Result<S, E>>,
        withdrawal: Option<Withdrawal>,
    ) -> Result<Self, E> {
        if withdrawal
            .clone()
            .and_then(FutureExt::now_or_never)
            .is_some()
        {
            return Err(create_error().into());
        }
        Ok(Self {
            socket: connect.await?,
            withdrawal,
            is_withdrawn: false,
        })
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for RevocableSocket<S> {
    /// HTTP/2 always awaits a read, so this also ends an idle connection.
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.is_withdrawn = self.is_withdrawn
            || (self.withdrawal.as_mut()).is_some_and(|it| it.poll_unpin(context).is_ready());
        if self.is_withdrawn {
            return Poll::Ready(Err(create_error()));
        }
        Pin::new(&mut self.socket).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for RevocableSocket<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
