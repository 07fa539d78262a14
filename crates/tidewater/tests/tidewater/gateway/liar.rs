//! A proxy that changes a real gateway's calls and answers.

use std::mem::discriminant;
use std::sync::{Arc, Mutex};

use client::{Client, Options, Trader};
use host::{Host, frame};
use tokio::net::{TcpListener, TcpStream};
use wire::stream::*;

use super::*;

/// Passes calls on to the real gateway, and changes its answers.
pub struct Liar {
    pub address: String,
    /// Every command that it was given.
    pub commands: Arc<Mutex<Vec<Command>>>,
}

impl Liar {
    pub async fn start(rig: &Rig, lie: fn(&mut Response)) -> Self {
        start_gateway(rig).await;
        Self::in_front_of(rig.cluster.gateway(0).unwrap().stream, lie).await
    }

    /// The same for the gateway or replica at this address.
    pub async fn in_front_of(gateway: String, lie: fn(&mut Response)) -> Self {
        Self::losing(gateway, lie, |_| false).await
    }

    /// The same, but a command that `is_lost` is neither passed on nor answered.
    pub async fn losing(
        gateway: String,
        lie: fn(&mut Response),
        is_lost: fn(&Command) -> bool,
    ) -> Self {
        Self::with(gateway, |_| {}, lie, is_lost).await
    }

    /// The same, and it may `twist` each call before it passes that on.
    pub async fn with(
        gateway: String,
        twist: fn(&mut Request),
        lie: fn(&mut Response),
        is_lost: fn(&Command) -> bool,
    ) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, commands) = (listener.local_addr().unwrap().to_string(), Arc::default());
        let liar = Self { address, commands: Arc::clone(&commands) };
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let gateway = TcpStream::connect(&gateway).await.unwrap();
                let [(calls, to_client), (answers, to_gateway)] =
                    [client, gateway].map(|it| frame::split(Box::new(it), ANSWER_BYTES_MAX));
                let commands = Arc::clone(&commands);
                tokio::spawn(pass(calls, to_gateway, move |call: &mut Call| {
                    twist(&mut call.request);
                    let (Request::Submit(signed) | Request::SubmitForSignature { signed, .. }) =
                        &call.request
                    else {
                        return true;
                    };
                    commands.lock().unwrap().push(signed.command.clone());
                    !is_lost(&signed.command)
                }));
                let mut last = Default::default();
                tokio::spawn(pass(answers, to_client, move |it: &mut Answer| {
                    it.response = tamper(lie, it.response.clone(), &mut last);
                    true
                }));
            }
        });
        liar
    }

    pub fn client(&self, rig: &Rig) -> Client {
        self.client_of(Deployment::clone(rig.site().deployment()))
    }

    pub fn client_of(&self, deployment: Deployment) -> Client {
        let options = Options { gateway: self.address.parse().ok(), ..Options::default() };
        Client::with_options(Host::real(), deployment, options)
    }

    /// Alice, who can reach nothing but this gateway.
    pub fn lone_trader(&self, rig: &Rig) -> Trader {
        self.client_of(without_addresses(rig)).trader(SecretKey::from_phrase("alice"))
    }
}

/// The deployment, with replicas where nothing listens.
pub fn without_addresses(rig: &Rig) -> Deployment {
    let mut deployment = Deployment::clone(rig.site().deployment());
    let replicas = deployment.ledgers.iter_mut().flat_map(|it| &mut it.replicas);
    replicas.for_each(|it| it.client_address = "127.0.0.1:1".into());
    deployment
}

async fn pass<T: borsh::BorshSerialize + borsh::BorshDeserialize>(
    mut from: frame::FrameReader,
    mut to: frame::FrameWriter,
    mut change_and_keep: impl FnMut(&mut T) -> bool,
) -> Option<()> {
    loop {
        let mut message: T = decode(&from.next().await.ok()??).unwrap();
        if change_and_keep(&mut message) {
            to.send(&encode(&message)).await.ok()?;
        }
    }
}

/// Lets a `lie` change the receipt or view that a replica signed, and then the signed answer itself.
fn tamper(lie: fn(&mut Response), response: Response, last: &mut [LastAnswer; 2]) -> Response {
    let told = |mut response| {
        lie(&mut response);
        response
    };
    let [read, written] = last;
    let (signed, inner) = match response {
        Response::SignedReceipt(abridged) => {
            let signed = read.complete(abridged).unwrap();
            let receipt = Response::Receipt(decode(&signed.body).unwrap());
            (signed, receipt)
        }
        Response::SignedAnswer(signed) => {
            let view = Response::read(&signed.body).unwrap();
            (signed, view)
        }
        unsigned => return told(unsigned),
    };
    let with_body =
        |body: Vec<u8>| told(Response::SignedAnswer(SignedAnswer { body: body.into(), ..signed }));
    match told(inner.clone()) {
        Response::Receipt(receipt) => match with_body(encode(&receipt)) {
            Response::SignedAnswer(signed) => Response::SignedReceipt(written.abridge(signed)),
            other => other,
        },
        same if discriminant(&same) == discriminant(&inner) => with_body(same.into_bytes()),
        other => other,
    }
}
