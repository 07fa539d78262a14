//! Owners, issuers and operators whose secrets are elsewhere: with a program, in an HSM, or in shares.

use std::collections::BTreeMap;
use std::os::unix::fs::PermissionsExt;

use client::{Signer, Signing};
use fixtures::Outside;
use frost_ed25519 as frost;
use rand_core::OsRng;

use super::disasters::{back_up, destroy_disks, restore_and_start};
use super::*;

const ADDRESS: &str = "0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed";

fn manual(heading: &str) -> Section {
    Section::of(include_str!("../../../../../docs/signers.md"), heading)
}

fn install(shell: &Shell, name: &str, text: &str) {
    fs::write(shell.path().join(name), text).unwrap();
    fs::set_permissions(shell.path().join(name), fs::Permissions::from_mode(0o755)).unwrap();
}

/// A signer program that says it has the key `public`, and signs by running `sign`.
fn install_signer(shell: &Shell, name: &str, public: Key, sign: &str) {
    let text = format!("#!/bin/sh\nif [ $1 = public ]; then echo {public}; else {sign}; fi\n");
    install(shell, name, &text);
}

/// The same, with OpenSSL signing by `secret`.
fn install_openssl(shell: &Shell, name: &str, public: Key, secret: &SecretKey) {
    let pkcs8 = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
    fs::write(shell.path().join(format!("{name}.der")), [&pkcs8[..], &secret.seed()].concat())
        .unwrap();
    let sign = "cat >$0.in; openssl pkeyutl -sign -rawin -keyform DER -inkey $0.der -in $0.in | od -An -v -tx1";
    install_signer(shell, name, public, sign);
}

/// Gives SALT a gate, through which `owner` has deposited 1,000.
async fn deposit_for(rig: &Rig, owner: Key) {
    let signer = SecretKey::from_phrase("custodian");
    let variables = [("SIGNERS", signer.public().to_string())];
    let mut setting_up = Section::of(include_str!("../../../../../docs/gate.md"), "Set up a gate");
    enact(rig, SALTMARSH, setting_up.next(), &variables).await;
    let mut outside = Outside::default();
    outside.deposit(SALT, owner, Amount::whole(1_000));
    let gate = rig.ledger(SALTMARSH).gate().await.unwrap().value.unwrap();
    let report = outside.report(&gate, GATE_ITEMS_MAX).unwrap();
    assert!(rig.ledger(SALTMARSH).attest(&signer, report).await.unwrap());
}

async fn unpaid(rig: &Rig) -> Amount {
    rig.ledger(SALTMARSH).gate().await.unwrap().value.unwrap().books[0].unpaid
}

#[tokio::test]
async fn a_program_signs_for_an_issuer_an_owner_and_operators_and_a_bad_one_sends_nothing() {
    let rig = Rig::steady(|_| {}).await;
    let (shell, secret) = (&rig.shell, SecretKey::from_phrase("owner"));
    let (owner, issuer) = (rig.client.trader(secret.clone()), rig.site().issuer("SALT").unwrap());
    let (key, operators) = (owner.key(), rig.site().operators(VENUE).unwrap());
    let others = [("issuer", &issuer), ("ann", &operators[0]), ("bob", &operators[1])];
    for (name, secret) in others.into_iter().chain([("owner", &secret)]) {
        install_openssl(shell, name, secret.public(), secret);
    }
    assert_eq!(shell.text("keys show --signer ./owner").await, key.to_string());
    shell.text(&format!("mint SALT 100 --to {key} --signer ./issuer")).await;
    // The agent that this one leaves running keeps its output open until the test is over.
    install_signer(
        shell,
        "lingering",
        key,
        "./owner sign; (while [ -e $0 ]; do sleep 1; done) 2>&- & true",
    );
    shell.text("lock SALT 40 --life 24h --signer ./lingering").await;

    install_openssl(shell, "wrong", key, &issuer);
    install_signer(shell, "refusing", key, "exit 3");
    install_signer(shell, "chatty", key, "echo Signed");
    install_signer(shell, "hanging", key, "exec sleep 600");
    install_signer(shell, "keyless", Key::FUND, "exit 3");
    let transfer = format!("transfer SALT 1 --to {}", issuer.public());
    for (command, name, cause) in [
        (&*transfer, "wrong", "not a signature by"),
        (&transfer, "refusing", "exit status: 3"),
        (&transfer, "chatty", "did not print 128 hex digits"),
        (&transfer, "keyless", "no usable Ed25519 key"),
        (&transfer, "missing", "No such file"),
        ("order buy BTC 0.1 --price 90", "hanging", "did not answer within the deadline of 3s"),
    ] {
        let said = shell.fails(&format!("{command} --signer ./{name}"), 1, "signer_failed").await;
        assert!(said.contains(cause) && said.contains("nothing was sent"), "{said}");
    }
    shell.fails(&format!("{transfer} --signer ./owner --key other.key"), 2, "usage").await;
    assert_eq!(free(&owner).await, Amount::whole(60));

    convene(&rig, VENUE);
    let propose = "operator propose --ledger tidewater --out change.json --signer ./ann";
    shell.text(&format!("{propose} terms price_age_max=60s")).await;
    shell.fails("operator sign change.json --signer ./wrong", 1, "signer_failed").await;
    shell.text("operator sign change.json --signer ./bob").await;
    shell.text("operator sign change.json --key cyd.key").await;
    shell.text("operator submit change.json").await;
    rig.finish().await;
}

#[tokio::test]
#[ignore = "needs SoftHSM and OpenSC, which .ci/run installs"]
async fn a_key_on_softhsm_withdraws() {
    let rig = Rig::steady(|_| {}).await;
    install(&rig.shell, "pkcs11", include_str!("../../../../../examples/signers/pkcs11"));
    let making = manual("Make a key on an HSM").next();
    let made = run(&rig.shell, making, &[]).await;
    deposit_for(&rig, made.lines().last().unwrap().parse().unwrap()).await;

    let exports = Vec::from_iter(making.lines().filter(|it| it.starts_with("export "))).join("\n");
    let (withdraw, to) = (manual("Withdraw with a signer").next(), [("ADDRESS", ADDRESS.into())]);
    run(&rig.shell, &format!("{exports}\n{withdraw}"), &to).await;
    let said = attempt(&rig.shell, &format!("{exports}\nPKCS11_PIN=0000 {withdraw}"), &to).await;
    assert!(said.unwrap_err().contains("[signer_failed]"));
    assert_eq!(unpaid(&rig).await, Amount::whole(250));

    // The same steps for a second key, and for other accounts on tokens of their own.
    let second = "pkcs11-tool --module $PKCS11_MODULE --pin $PKCS11_PIN --keypairgen --key-type EC:edwards25519 --id 02";
    run(&rig.shell, &format!("{exports}\n{second}"), &[]).await;
    let (_, steps) = making.split_once('\n').unwrap();
    for desk in 0..3 {
        run(&rig.shell, &steps.replace("TOKEN=fund", &format!("TOKEN=desk-{desk}")), &[]).await;
    }
    let said = attempt(&rig.shell, &format!("{exports}\nPKCS11_TOKEN= {withdraw}"), &to).await;
    assert!(said.unwrap_err().contains("4 match now"));
    run(&rig.shell, &format!("{exports}\n{withdraw}"), &to).await;
    assert_eq!(unpaid(&rig).await, Amount::whole(500));
    rig.finish().await;
}

/// The holders of a threshold key's shares who have turned up.
struct Holders(Vec<frost::keys::KeyPackage>, frost::keys::PublicKeyPackage);

impl Signer for Holders {
    fn public(&self) -> Key {
        Key(self.1.verifying_key().serialize().unwrap().try_into().unwrap())
    }

    fn sign_bytes<'a>(&'a self, message: &'a [u8]) -> Signing<'a> {
        Box::pin(async move {
            let (mut nonces, mut commitments) = (vec![], BTreeMap::new());
            for share in &self.0 {
                let (nonce, commitment) = frost::round1::commit(share.signing_share(), &mut OsRng);
                nonces.push(nonce);
                commitments.insert(*share.identifier(), commitment);
            }
            tokio::task::yield_now().await;
            let (package, mut parts) =
                (frost::SigningPackage::new(commitments, message), BTreeMap::new());
            for (share, nonce) in self.0.iter().zip(&nonces) {
                parts.insert(*share.identifier(), frost::round2::sign(&package, nonce, share)?);
            }
            let signature = frost::aggregate(&package, &parts, &self.1)?.serialize()?;
            Ok(Signature(signature.try_into().unwrap()))
        })
    }
}

#[tokio::test]
async fn any_two_of_three_holders_of_a_frost_key_sign_and_one_does_not() {
    let rig = Rig::steady(|_| {}).await;
    let names = frost::keys::IdentifierList::Default;
    let (shares, public) = frost::keys::generate_with_dealer(3, 2, names, OsRng).unwrap();
    let shares: Vec<frost::keys::KeyPackage> =
        shares.into_values().map(|it| it.try_into().unwrap()).collect();
    let fund = |present: &[usize]| {
        let present = present.iter().map(|it| shares[*it].clone()).collect();
        rig.client.trader(Holders(present, public.clone()))
    };
    deposit_for(&rig, fund(&[]).key()).await;
    let redeem =
        async |by| fund(by).redeem(SALT, Amount::whole(100), ADDRESS, Amount::whole(1)).await;
    for pair in [&[0, 1], &[1, 2], &[0, 2]] {
        redeem(pair).await.unwrap();
    }
    assert_eq!(redeem(&[1]).await.unwrap_err().code(), "signer_failed");
    assert_eq!(unpaid(&rig).await, Amount::whole(300));
    rig.finish().await;
}

#[tokio::test]
async fn a_saved_withdrawal_is_signed_elsewhere_and_runs_once_even_across_a_restore() {
    let rig = Rig::steady(|_| {}).await;
    let (shell, secret) = (&rig.shell, SecretKey::from_phrase("fund"));
    let fund = secret.public();
    install_openssl(shell, "pkcs11", fund, &secret);
    deposit_for(&rig, fund).await;
    let variables = [("FUND", fund.to_string()), ("ADDRESS", ADDRESS.into())];
    let mut steps = manual("Save a command, and sign it elsewhere");
    run(shell, steps.next(), &variables).await;
    assert!(shell.fails("saved submit pay.json", 2, "invalid").await.contains("not signed"));
    let shown = run(shell, steps.next(), &variables).await;
    let words =
        format!("Withdraw free funds\n  Asset: SALT (asset 0)\n  Amount: 250\n  To: \"{ADDRESS}\"");
    assert!(shown.starts_with(&words) && shown.ends_with("It is signed.\n"), "{shown}");
    let submit = steps.next();
    assert_eq!(run(shell, submit, &[]).await, run(shell, submit, &[]).await);
    assert_eq!(unpaid(&rig).await, Amount::whole(250));
    assert!(shell.text("saved show pkcs11.in").await.starts_with(&words));

    let edit = |from: &str, to: &str, old: &str, new: &str| {
        let text = fs::read_to_string(shell.path().join(from)).unwrap();
        assert!(text.contains(old), "{text}");
        fs::write(shell.path().join(to), text.replace(old, new)).unwrap();
    };
    shell.text(&format!("saved new lost.json --by {fund} lock SALT 100")).await;
    edit("pay.json", "larger.json", "\"250\"", "\"950\"");
    edit("lost.json", "labelled.json", "\"amount\"", "\"note\": \"harmless\", \"amount\"");
    edit("lost.json", "distant.json", "\"deadline\": ", "\"deadline\": 1");
    edit("lost.json", "plain.json", "73617665643a", "000000000000");
    for file in ["larger", "labelled", "distant", "plain"] {
        shell.fails(&format!("saved sign {file}.json --signer ./pkcs11"), 2, "invalid").await;
    }
    shell.text("keys new").await;
    shell.fails("saved sign lost.json", 1, "signer_failed").await;
    shell.text("saved new poor.json lock SALT 100").await;
    shell.text("saved sign poor.json").await;
    assert!(shell.fails("saved submit poor.json", 4, "outcome_unknown").await.contains("no slot"));

    shell.text(&format!("saved new regret.json --by {fund} redeem SALT 500 --to thief")).await;
    shell.text("saved sign regret.json --signer ./pkcs11").await;
    let taking_back =
        manual("Take back a signed command").next().replace("pay.json", "regret.json");
    run(shell, &taking_back, &variables).await;
    let said = shell.fails("saved submit regret.json", 1, "request_reused").await;
    assert!(said.contains("final for this file"), "{said}");

    back_up(&rig, SALTMARSH).await;
    shell.text("saved sign lost.json --signer ./pkcs11").await;
    shell.text("saved submit lost.json").await;
    destroy_disks(&rig, SALTMARSH);
    restore_and_start(&rig, SALTMARSH).await;
    let home = rig.ledger(SALTMARSH);
    becomes(true, async || home.reopening().await.is_ok_and(|it| it.value.is_some())).await;
    let said = shell.fails("saved submit lost.json", 4, "outcome_unknown").await;
    assert!(said.contains("has been restored since"), "{said}");
    assert!(shell.text("saved submit pay.json").await.ends_with("It is redemption 1."));
    assert_eq!(home.holdings(fund).await.unwrap().value.liens, []);

    shell.text(&format!("saved new soon.json --by {fund} lock SALT 100")).await;
    shell.text("saved sign soon.json --signer ./pkcs11").await;
    shell.fails("saved submit soon.json", 1, "paused").await;
    let soon: Signed = operations::files::read_json(&shell.path().join("soon.json")).unwrap();
    let asked = Query::Outcome { command: soon.command.id() };
    let outcome = home.query(asked, stream::Consistency::Linearizable).await.unwrap();
    assert_eq!(outcome.value, View::Outcome(None), "it can still run once the ledger is reopened");
}
