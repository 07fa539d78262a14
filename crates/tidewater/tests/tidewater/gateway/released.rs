//! A client of version 1 of the binary stream, against a replica and a gateway.
//!
//! It spells out that version's layouts as tuples, and decoding refuses a byte too many or too few.

use borsh::BorshDeserialize;
use host::frame::{self, FrameReader, FrameWriter};
use wire::stream::*;

use super::*;

type OldAccount = (
    [Usd; 7],
    Vec<OldPosition>,
    Vec<Claim>,
    Vec<Seizure>,
    Vec<OpenOrder>,
    Vec<Agent>,
    Option<Stamp>,
);
type OldPosition = (MarketId, Size, [Usd; 3], Option<Price>);
type OldListings =
    (Vec<(Market, Option<Price>, bool, Size, Rate)>, Vec<(Asset, Option<Price>, bool)>, VenueTerms);
type OldLedger = (Vec<ReplicaInfo>, KeySet, Vec<OldLink>);
type OldLink = (
    LedgerId,
    [(u32, KeySet); 2],
    Vec<[u64; 2]>,
    Vec<Frontier>,
    Option<Span>,
    Option<Bound>,
    Option<Certificate>,
);

struct Old(FrameReader, FrameWriter);

impl Old {
    async fn connect(rig: &Rig, address: &str, ledger: LedgerId) -> Self {
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let (reader, writer) = frame::split(Box::new(socket), ANSWER_BYTES_MAX);
        let (mut old, deployment) = (Self(reader, writer), rig.site().deployment().id);
        old.call::<(Option<ReplicaId>, Stamp)>(
            Request::Hello { version: 1, deployment, ledger },
            0,
        )
        .await;
        old
    }

    /// The fields of the answer, which must be variant `tag` of a response.
    async fn call<T: BorshDeserialize>(&mut self, request: Request, tag: u8) -> T {
        self.1.send(&encode(&Call { id: 0, request })).await.unwrap();
        self.read(tag).await
    }

    async fn read<T: BorshDeserialize>(&mut self, tag: u8) -> T {
        let frame = tokio::time::timeout(PATIENCE, self.0.next()).await.unwrap().unwrap().unwrap();
        assert_eq!(frame[8], tag, "{:?}", decode::<Answer>(&frame));
        decode(&frame[9..]).unwrap()
    }

    async fn query<T: BorshDeserialize>(&mut self, query: Query) -> T {
        let request = Request::Query { query, consistency: Consistency::Linearizable };
        self.call::<(BlockInfo, u8, T)>(request, 3).await.2
    }

    /// The variant and the fields of what an accepted command did.
    async fn submit<T: BorshDeserialize>(&mut self, signed: Signed) -> (u8, T) {
        let receipt =
            self.call::<(u64, Stamp, Result<(u8, T), Refusal>)>(Request::Submit(signed), 2);
        receipt.await.2.unwrap()
    }

    /// Reads updates until `find` finds something.
    async fn event<T>(&mut self, find: impl Fn(v1::Event) -> Option<T>) -> T {
        loop {
            let (.., events) = self.read::<(u64, BlockInfo, Vec<v1::Event>)>(5).await;
            if let Some(found) = events.into_iter().find_map(&find) {
                return found;
            }
        }
    }
}

#[tokio::test]
async fn a_client_of_version_1_locks_trades_releases_and_reads_its_feed() {
    let (rig, _) = open().await;
    let maker = rig.margined("maker", 10_000).await.0;
    let gateway = rig.cluster.gateway(0).unwrap().stream;
    let leader = async |ledger: LedgerId| {
        let cluster::Process::Replica(_, seat) = rig.leader_first(ledger).await[0] else {
            unreachable!()
        };
        rig.site().deployment().ledgers[ledger.index()].replicas[seat.index()]
            .client_address
            .clone()
    };
    for name in ["direct", "behind a gateway"] {
        let connect = async |ledger| {
            let address = if name == "direct" { leader(ledger).await } else { gateway.to_string() };
            Old::connect(&rig, &address, ledger).await
        };
        let (account, key) = (rig.funded(name, 1_000).await.key(), SecretKey::from_phrase(name));
        let sign = async |ledger, action| rig.ledger(ledger).sign(&key, action).await.unwrap();
        let (mut home, mut venue, mut feed) =
            (connect(SALTMARSH).await, connect(VENUE).await, connect(VENUE).await);
        let topic = Topic::Account { account };
        feed.call::<(u64, BlockInfo, u8, OldAccount)>(
            Request::Subscribe { topic, resume: None },
            4,
        )
        .await;

        let lock = Action::Lock { asset: SALT, amount: Amount::whole(1_000), life: DAY };
        let (_, lien) = home.submit::<Lien>(sign(SALTMARSH, lock).await).await;
        let claim = feed
            .event(|it| if let v1::Event::Claim { claim, .. } = it { Some(claim) } else { None });
        assert_eq!(claim.await.credit, Usd::whole(980));

        persist(async || maker.place(limit(Side::Sell, 1, 100)).await).await.unwrap();
        let instructions = vec![Instruction::Place { order: limit(Side::Buy, 1, 100) }];
        let trade = sign(VENUE, Action::Trade { account: None, instructions }).await;
        let (_, placed) = venue.submit::<Vec<(u8, OrderId, Size, Usd, Size)>>(trade).await;
        assert_eq!((placed[0].2, placed[0].3), (Size::whole(1), Usd::whole(100)));
        let fill =
            feed.event(|it| if let v1::Event::Fill { fill, .. } = it { Some(fill) } else { None });
        assert_eq!(fill.await.position, Size::whole(1));

        let amount = Amount::whole(400);
        let release = sign(VENUE, Action::Release { lien: lien.id, amount: Some(amount) }).await;
        assert_eq!(venue.submit(release).await, (2, (lien.id, amount)));

        assert_eq!(
            venue.query::<OldAccount>(Query::Account { account }).await.1[0].1,
            Size::whole(1)
        );
        assert_eq!(
            venue.query::<OldListings>(Query::Listings).await.0[0].1,
            Some(Price::whole(100))
        );
        assert_eq!(venue.query::<OldLedger>(Query::Ledger).await.2[0].0, SALTMARSH);
        let refusal = venue.call::<Refusal>(Request::Records { after: 0 }, 9).await;
        assert!(refusal.to_string().contains("needs version 2 of the stream"), "{refusal}");
    }
}
