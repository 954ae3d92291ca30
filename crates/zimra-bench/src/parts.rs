//! [`Parts`]: the connections between the machines of a distributed run.
//!
//! Every part runs the same sequence of exchanges, so a message needs no type. An exchange ends
//! when every part has reached it, which also makes it a barrier. If one part fails, its
//! connections close, and the others fail at their next exchange. The connections carry only
//! benchmark data, and are neither encrypted nor authenticated.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Mutex;
use zimra_protocol::{Timestamp, codec};

use crate::clock;
use crate::encoded_values::decode_values;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const CONNECT_RETRY_DELAY: Duration = Duration::from_millis(100);
const CLOCK_SAMPLE_COUNT: usize = 32;

/// The position of one machine in a run. Part 0 also monitors, injects faults and reports.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) index: usize,
    pub(crate) count: usize,
}

pub(crate) struct Parts {
    pub(crate) own: Part,
    /// By index; `None` for this part.
    connections: Mutex<Vec<Option<TcpStream>>>,
}

/// A run on one machine.
impl Default for Parts {
    fn default() -> Self {
        Self { own: Part { index: 0, count: 1 }, connections: Mutex::new(vec![None]) }
    }
}

impl Parts {
    /// Listens on `addresses[index]`, and connects to the parts at all other `addresses`.
    pub(crate) async fn connect(addresses: &[String], index: usize) -> Result<Self> {
        let count = addresses.len();
        ensure!(index < count, "--part is {index}, but --parts has only {count} addresses");
        let listener = TcpListener::bind(&addresses[index])
            .await
            .with_context(|| format!("part {index} cannot listen on {}", addresses[index]))?;
        let mut connections = Vec::from_iter((0..count).map(|_| None));
        let connect_parts = async {
            for (connection, address) in connections.iter_mut().zip(&addresses[..index]) {
                connection
                    .insert(connect_with_retries(address).await)
                    .write_u64(index as u64)
                    .await?;
            }
            for _ in index + 1..count {
                let (mut stream, address) = listener.accept().await?;
                let peer = stream.read_u64().await? as usize;
                let is_expected = (index + 1..count).contains(&peer) && connections[peer].is_none();
                ensure!(is_expected, "{address} connected with the unexpected --part {peer}");
                connections[peer] = Some(stream);
            }
            Ok(connections.iter().flatten().try_for_each(|stream| stream.set_nodelay(true))?)
        };
        let result = tokio::time::timeout(CONNECT_TIMEOUT, connect_parts).await;
        let missing = (0..count).filter(|peer| *peer != index && connections[*peer].is_none());
        let missing: Vec<_> = missing.collect();
        result.with_context(|| {
            format!("no connection to parts {missing:?} in {CONNECT_TIMEOUT:?}")
        })??;
        Ok(Self { own: Part { index, count }, connections: Mutex::new(connections) })
    }

    /// Sends `messages[i]` to part `i`, and returns the message from each part.
    pub(crate) async fn exchange_bytes(&self, messages: Vec<Vec<u8>>) -> Result<Vec<Vec<u8>>> {
        assert_eq!(messages.len(), self.own.count);
        let mut connections = self.connections.lock().await;
        let exchanges = connections.iter_mut().zip(messages).enumerate();
        try_join_all(exchanges.map(async |(index, (connection, message))| {
            match connection {
                Some(stream) => exchange_message(stream, message)
                    .await
                    .with_context(|| format!("lost the connection to part {index}")),
                None => Ok(message),
            }
        }))
        .await
    }

    /// Returns every part's `value`, in order of index.
    pub(crate) async fn share_value<T>(&self, value: &T) -> Result<Vec<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        let messages = vec![codec::encode(value).to_vec(); self.own.count];
        self.exchange_bytes(messages).await?.iter().map(|it| Ok(codec::decode(it)?)).collect()
    }

    /// Returns the `value` of part 0.
    pub(crate) async fn broadcast_value<T>(&self, value: T) -> Result<T>
    where
        T: Serialize + DeserializeOwned,
    {
        let mut values = self.share_value(&(self.own.index == 0).then_some(value)).await?;
        values.swap_remove(0).context("part 0 sent no value")
    }

    /// Returns the other parts' `value` on part 0, and nothing on the others.
    pub(crate) async fn gather_values<T>(&self, value: &T) -> Result<Vec<T>>
    where
        T: Serialize + DeserializeOwned,
    {
        let mut messages = vec![Vec::new(); self.own.count];
        if self.own.index > 0 {
            codec::encode_into(value, &mut messages[0]);
        }
        self.exchange_bytes(messages).await?.iter().flat_map(|it| decode_values(it)).collect()
    }

    /// Returns an upper bound on the difference between two parts' clocks. A timestamp arrives
    /// after it was taken, so its age bounds how far the receiver is ahead of the sender.
    pub(crate) async fn measure_clock_offset(&self) -> Result<Duration> {
        let mut bounds = vec![Duration::MAX; self.own.count];
        bounds[self.own.index] = Duration::ZERO;
        for _ in 0..CLOCK_SAMPLE_COUNT {
            let times: Vec<Timestamp> = self.share_value(&clock::get_time()).await?;
            for (bound, sent_at) in bounds.iter_mut().zip(times) {
                *bound = (clock::get_time() - sent_at).min(*bound);
            }
        }
        Ok(self.share_value(&bounds).await?.into_iter().flatten().max().unwrap_or_default())
    }
}

/// The part at `address` may not be listening yet.
async fn connect_with_retries(address: &str) -> TcpStream {
    loop {
        if let Ok(stream) = TcpStream::connect(address).await {
            return stream;
        }
        tokio::time::sleep(CONNECT_RETRY_DELAY).await;
    }
}

async fn exchange_message(stream: &mut TcpStream, message: Vec<u8>) -> Result<Vec<u8>> {
    let (mut reader, mut writer) = stream.split();
    let send_message = async move {
        writer.write_u64(message.len() as u64).await?;
        Ok(writer.write_all(&message).await?)
    };
    let receive_message = async {
        let (length, mut received) = (reader.read_u64().await?, Vec::new());
        let received_length = (&mut reader).take(length).read_to_end(&mut received).await?;
        ensure!(received_length as u64 == length, "received {received_length} of {length} bytes");
        Ok(received)
    };
    Ok(tokio::try_join!(send_message, receive_message)?.1)
}
