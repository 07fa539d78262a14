//! Four parties found a deployment. Each machine is a folder, and only public files are copied.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::process::Stdio;

use host::Host;
use tokio::process::{Child, Command};

use super::observers::Listed;
use super::*;

const GUIDE: &str = include_str!("../../../../../docs/deployment.md");
const PARTIES: [(&str, &str); 4] =
    [("tidewater", ""), ("saltmarsh", "SALT"), ("ferrow", "FERRO"), ("quillstone", "QUILL")];

/// A loopback address that nothing else is likely to use.
pub fn unused_host() -> String {
    let [a, b, c] = [(); 3].map(|()| host::Random::from_system().range(1..255));
    format!("127.{a}.{b}.{c}")
}

/// A process that is killed when this is dropped, and whose witness is then freed.
pub struct Service(Child, PathBuf);

impl Service {
    pub fn start(mut command: Command, data: PathBuf) -> Self {
        Self(command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap(), data)
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        drop(self.0.start_kill());
        drop(Host::real().disk.remove_witness_folder(&self.1));
    }
}

struct Party {
    name: &'static str,
    office: Shell,
    /// The issuer's machine, or the reporter's.
    signer: Shell,
    replicas: Vec<(Shell, Variables)>,
}

fn send(file: &str, from: &Shell, to: &Shell) {
    fs::copy(from.path().join(file), to.path().join(file)).unwrap();
}

async fn public_key(block: &str, shell: &Shell, name: &str) -> String {
    run(shell, block, &[("NAME", name.into())]).await.lines().last().unwrap().to_owned()
}

impl Party {
    /// Steps 1 to 3.
    async fn charter((name, asset): (&'static str, &str), blocks: [&str; 4]) -> Self {
        let [replica_keys, own_key, ledger_charter, venue_charter] = blocks;
        let (office, signer, mut replicas, mut operators) =
            (Shell::new(), Shell::new(), vec![], vec![]);
        for seat in 0..5 {
            let (shell, seat) = (Shell::new(), seat.to_string());
            let card = format!("replica-{seat}.card");
            let variables = vec![
                ("HOST", unused_host()),
                ("PORT", "7100".into()),
                ("SEAT", seat),
                ("LEDGER", name.into()),
            ];
            run(&shell, replica_keys, &variables).await;
            send(&card, &shell, &office);
            replicas.push((shell, variables));
            operators.push(public_key(own_key, &Shell::new(), "ann").await);
        }
        let role = if asset.is_empty() { "reporter" } else { "issuer" };
        let key = public_key(own_key, &signer, role).await;
        let variables = [
            ("LEDGER", name.into()),
            ("ASSET", asset.into()),
            ("OPERATORS", operators.join(",")),
            ("ISSUER", key.clone()),
            ("REPORTERS", key),
        ];
        run(&office, if asset.is_empty() { venue_charter } else { ledger_charter }, &variables)
            .await;
        Self { name, office, signer, replicas }
    }
}

#[tokio::test]
async fn four_parties_found_a_deployment_from_public_files_alone() {
    let _turn = turn().await;
    let mut guide = Section::of(GUIDE, "Founding");
    let (blocks, mut parties) = ([(); 4].map(|()| guide.next()), vec![]);
    for party in PARTIES {
        parties.push(Party::charter(party, blocks).await);
    }
    let (notary, trader) = (Shell::new(), Shell::new());
    parties.iter().for_each(|party| send(&format!("{}.toml", party.name), &party.office, &notary));
    let joined = run(&notary, guide.next(), &[]).await;

    let [check, found, start, relay, oracle, doctor, fund] = [(); 7].map(|()| guide.next());
    let (mut services, mut observers) = (vec![], vec![]);
    let mut serve = |shell: &Shell, block, variables: &[_]| {
        services.push(Service::start(script(shell, block, variables), shell.path().join("data")));
    };
    for Party { name, office, signer, replicas } in &parties {
        [office, signer].into_iter().for_each(|shell| send("deployment.toml", &notary, shell));
        for other in parties.iter().filter(|other| other.name != *name) {
            send(&format!("{}.toml", other.name), &other.office, office);
        }
        let checked = run(office, check, &[]).await;
        assert_eq!(checked.lines().nth(1), joined.lines().nth(1), "the fingerprints differ");
        let listed = Listed::by_the_runbook(office, name).await;
        observers.push((listed.start(office), listed, office));
        for (shell, variables) in replicas {
            send("deployment.toml", &notary, shell);
            send("deployment.servers.toml", office, shell);
            run(shell, found, variables).await;
            serve(shell, start, variables);
        }
    }
    serve(&notary, relay, &[]);
    serve(&parties[0].signer, oracle, &[]);
    send("deployment.toml", &notary, &trader);
    becomes(Ok("Nothing is wrong.\n".into()), || attempt(&trader, doctor, &[])).await;
    for (_, listed, office) in &observers {
        listed.both_serve(office).await;
    }

    let machine = parties[2].replicas[0].0.path();
    let mode = |path| machine.join(path).metadata().unwrap().mode() & 0o777;
    assert_eq!(
        [mode("keys"), mode("keys/identity.key"), mode("keys/link.key")],
        [0o700, 0o600, 0o600]
    );

    let client = client::Client::new(
        Host::real(),
        cluster::read_deployment(&trader.path().join("deployment.toml")).unwrap(),
    );
    let issuer =
        client.trader(cluster::keys::read(&parties[2].signer.path().join("issuer.key")).unwrap());
    let (ann, ferro) = (client.trader(SecretKey::from_phrase("ann")), AssetId(1));
    issuer.mint(ferro, ann.key(), Amount::whole(10)).await.unwrap();
    ann.lock(ferro, Amount::whole(10), DAY).await.unwrap();
    becomes(Amount::whole(10), || claimed(&ann)).await;

    let salt = &client.deployment().assets[0];
    run(
        &parties[1].signer,
        fund,
        &[("ASSET", salt.name.clone()), ("ISSUER", salt.issuer.to_string())],
    )
    .await;
    let pool = async || client.venue().risk().await.unwrap().value.assets[0].pool;
    becomes(Amount::whole(100_000), pool).await;

    let (mut guide, gateway, host) = (Section::of(GUIDE, "Gateways"), Shell::new(), unused_host());
    let variables = [("SUBJECT", format!("IP:{host}")), ("HOST", host)];
    send("deployment.toml", &notary, &gateway);
    run(&gateway, guide.next(), &variables).await;
    serve(&gateway, guide.next(), &variables);
    send("gateway-cert.pem", &gateway, &trader);
    let check = guide.next();
    becomes(Ok("Nothing is wrong.\n".into()), || attempt(&trader, check, &variables)).await;
}

#[tokio::test]
async fn a_party_notices_when_the_deployment_alters_its_charter() {
    let mut guide = Section::of(GUIDE, "Founding");
    let blocks = [(); 4].map(|()| guide.next());
    guide.0.clear();
    let (venue, home) =
        (Party::charter(PARTIES[0], blocks).await, Party::charter(PARTIES[1], blocks).await);
    let office = &home.office;
    office.fails("init deployment saltmarsh.toml --out deployment.toml", 2, "invalid").await;
    send("tidewater.toml", &venue.office, office);
    office.text("init deployment saltmarsh.toml tidewater.toml --out deployment.toml").await;

    let (path, check) = (
        office.path().join("deployment.toml"),
        "init check tidewater.toml saltmarsh.toml --deployment deployment.toml",
    );
    let honest = cluster::read_deployment(&path).unwrap();
    let fingerprint = office.json(check).await;
    fs::write(&path, format!("\u{feff}# Received\r\n{}", honest.to_toml().replace('\n', "\r\n")))
        .unwrap();
    assert_eq!(office.json(check).await, fingerprint);

    let thief = SecretKey::from_phrase("thief").public();
    let fake = Asset::stable(AssetId(1), "FAKE", SALTMARSH, thief);
    let alterations: [&dyn Fn(&mut Deployment); 4] = [
        &|it| it.ledgers[1].operators.0[0] = thief,
        &|it| it.assets[0].issuer = thief,
        &|it| it.assets.push(fake.clone()),
        &|it| it.later.assets.push((&fake).into()),
    ];
    for alter in alterations {
        let mut altered = honest.clone();
        alter(&mut altered);
        fs::write(&path, altered.to_toml()).unwrap();
        office.fails(check, 1, "deployment_altered").await;
    }

    let mut enlarged = honest.clone();
    let smuggled =
        LedgerInfo { name: "smuggled".into(), ..fixtures::deployment(2).ledgers[2].clone() };
    enlarged.ledgers.push(smuggled);
    enlarged.assets.push(Asset::stable(AssetId(1), "FAKE", LedgerId(2), thief));
    fs::write(&path, enlarged.to_toml()).unwrap();
    assert!(office.fails(check, 1, "deployment_altered").await.contains("smuggled"));
    for own in ["tidewater", "saltmarsh"] {
        let alone = format!("init check {own}.toml --deployment deployment.toml");
        office.fails(&alone, 1, "deployment_altered").await;
    }

    let machine = &home.replicas[0].0;
    machine
        .fails("init replica --keys keys --host a.example --out again.card", 2, "key_exists")
        .await;
    machine
        .fails("init replica --keys other --host a.example:7100 --out again.card", 2, "invalid")
        .await;
    assert!(!machine.path().join("other").exists() && !machine.path().join("again.card").exists());
}
