//! A client of Tidewater 0.2.0, which speaks version 2 of the binary stream, against a replica and a gateway.
//!
//! It spells out that version's layouts as tuples, and decoding refuses a byte too many or too few.

use borsh::{BorshDeserialize, BorshSerialize};
use host::frame::{self, FrameReader, FrameWriter};
use wire::stream::*;

use super::*;

struct Old(FrameReader, FrameWriter);

impl Old {
    async fn connect(rig: &Rig, is_direct: bool, ledger: LedgerId) -> Self {
        let mut old = Self::dial(rig, is_direct, ledger).await;
        let hello = (0u8, 2u16, rig.site().deployment().id, ledger);
        old.call::<(Option<ReplicaId>, Stamp)>(hello, 0).await;
        old
    }

    async fn dial(rig: &Rig, is_direct: bool, ledger: LedgerId) -> Self {
        let address = match rig.leader_first(ledger).await[0] {
            cluster::Process::Replica(_, seat) if is_direct => {
                let replicas = &rig.site().deployment().ledgers[ledger.index()].replicas;
                replicas[seat.index()].client_address.clone()
            }
            _ => rig.cluster.gateway(0).unwrap().stream.to_string(),
        };
        let socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let (reader, writer) = frame::split(Box::new(socket), ANSWER_BYTES_MAX);
        Self(reader, writer)
    }

    /// The fields of the answer, which must be variant `tag` of a response.
    async fn call<T: BorshDeserialize>(&mut self, request: impl BorshSerialize, tag: u8) -> T {
        self.send(request).await;
        self.read(tag).await
    }

    async fn send(&mut self, request: impl BorshSerialize) {
        self.1.send(&encode(&(0u64, request))).await.unwrap();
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
        let receipt = self.call::<(u64, Stamp, Result<(u8, T), Refusal>)>((2u8, signed), 2);
        receipt.await.2.unwrap()
    }

    /// Reads updates of version 2 until one has an event of variant `tag`, and gives its fields.
    async fn fields_of<T: BorshDeserialize>(&mut self, tag: u8) -> T {
        loop {
            let (.., events) = self.read::<(u64, [u64; 4], Vec<Event>)>(5).await;
            if let Some(event) = events.iter().map(encode).find(|it| it[0] == tag) {
                return decode(&event[1..]).unwrap();
            }
        }
    }
}

type PositionV2 = (MarketId, Size, [Usd; 3], Option<Price>);
type LienV2 = (LienId, Key, AssetId, Height, [Amount; 4]);
type ClaimV2 = (LienId, AssetId, Amount, Height, Stage, Usd);
type FillV2 = (
    (MarketId, FillKind, Option<TradeId>, Option<OrderId>, Option<ClientOrderId>, bool),
    (Size, Price, [Usd; 3], Size, Usd),
);
type AccountV2 = (
    ([Usd; 7], Vec<PositionV2>, Vec<ClaimV2>, Vec<Seizure>, Vec<OpenOrder>, Vec<OrderId>),
    (Vec<Agent>, Option<Stamp>, Volume, Option<FeeTier>, Usd),
);

#[tokio::test]
async fn a_client_of_version_2_locks_trades_releases_and_resumes_its_feed() {
    let rig = Rig::steady(|_| {}).await;
    start_gateway(&rig).await;
    let maker = rig.margined("maker", 10_000).await.0;
    for name in ["direct", "behind a gateway"] {
        let connect = async |ledger| Old::connect(&rig, name == "direct", ledger).await;
        let (account, key) = (rig.funded(name, 1_000).await.key(), SecretKey::from_phrase(name));
        let sign = async |ledger, action| rig.ledger(ledger).sign(&key, action).await.unwrap();
        let (mut home, mut venue, mut feed) =
            (connect(SALTMARSH).await, connect(VENUE).await, connect(VENUE).await);
        let topic = (0u8, account);
        let subscribe = (4u8, topic, None::<[u64; 2]>);
        feed.call::<(u64, [u64; 4], u8, AccountV2)>(subscribe, 4).await;

        let lock = Action::Lock { asset: SALT, amount: Amount::whole(1_000), life: DAY };
        let (tag, (lien, .., [locked, ..])) =
            home.submit::<LienV2>(sign(SALTMARSH, lock).await).await;
        assert_eq!((tag, locked), (1, Amount::whole(1_000)));
        let (_, claim, ..) = feed.fields_of::<(Key, ClaimV2, ClaimChange, Amount)>(13).await;
        assert_eq!((claim.0, claim.5), (lien, Usd::whole(980)));

        persist(async || maker.place(limit(Side::Sell, 1, 100)).await).await.unwrap();
        let (sequence, [block, _, stamp, _], ..) =
            connect(VENUE).await.call::<(u64, [u64; 4], u8, AccountV2)>(subscribe, 4).await;
        let mut resumed = connect(VENUE).await;
        resumed.send((15u8, topic, sequence, block, Some(stamp))).await;
        let instructions = vec![Instruction::Place { order: limit(Side::Buy, 1, 100) }];
        let trade = sign(VENUE, Action::Trade { account: None, instructions }).await;
        let (tag, placed) = venue.submit::<Vec<(u8, OrderId, Size, Usd, Size)>>(trade).await;
        assert_eq!((tag, placed[0].2, placed[0].3), (3, Size::whole(1), Usd::whole(100)));
        for feed in [&mut feed, &mut resumed] {
            let (_, (_, (size, price, ..))) = feed.fields_of::<(Key, FillV2)>(17).await;
            assert_eq!((size, price), (Size::whole(1), Price::whole(100)));
        }

        let amount = Amount::whole(400);
        let release = sign(VENUE, Action::Release { lien, amount: Some(amount) }).await;
        let (tag, (_, freed, fees)) = venue.submit::<(LienId, Amount, Vec<Seizure>)>(release).await;
        assert_eq!((tag, freed, fees[0].amount), (5, amount, Amount(45_000)));
        let ((_, positions, claims, ..), _) =
            venue.query::<AccountV2>(Query::Account { account }).await;
        assert_eq!((positions[0].1, claims[0].2), (Size::whole(1), Amount(599_955_000)));
    }
}

#[tokio::test]
async fn a_client_of_version_1_is_told_to_upgrade() {
    let rig = Rig::start().await;
    start_gateway(&rig).await;
    for is_direct in [true, false] {
        let hello = (0u8, 1u16, rig.site().deployment().id, VENUE);
        let mut old = Old::dial(&rig, is_direct, VENUE).await;
        let (invalid, cause) = old.call::<(u8, String)>(hello, 9).await;
        assert!(invalid == 1 && cause.ends_with("upgrade this program"), "{cause}");
    }
}
