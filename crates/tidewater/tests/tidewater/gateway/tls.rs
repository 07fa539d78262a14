//! Nothing is served in the clear off loopback.

use host::Host;
use host::tls::Identity;
use wire::stream::{Answer, Call, Request, Response, VERSION};

use super::*;

#[tokio::test]
async fn off_loopback_a_gateway_needs_tls_and_with_it_is_trusted_only_by_its_certificate() {
    let rig = Rig::start().await;
    let shell = &rig.shell;
    shell.fails("gateway --http 0.0.0.0:0", 2, "tls_required").await;
    shell.fails("gateway --stream 0.0.0.0:0", 2, "tls_required").await;
    for name in ["own", "other"] {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        std::fs::write(shell.path().join(format!("{name}.pem")), made.cert.pem()).unwrap();
        std::fs::write(shell.path().join(format!("{name}.key")), made.signing_key.serialize_pem())
            .unwrap();
    }
    let address = rig.cluster.gateway(0).unwrap().http;
    let serve = |key| {
        format!("gateway --http {address} --tls-cert own.pem --tls-key {key} --data data --history")
    };
    let set_mode = |name, mode| {
        let permissions = std::os::unix::fs::PermissionsExt::from_mode(mode);
        std::fs::set_permissions(shell.path().join(name), permissions).unwrap();
    };
    set_mode("own.key", 0o644);
    shell.fails(&serve("own.key"), 2, "key_exposed").await;
    ["own.key", "other.key"].into_iter().for_each(|name| set_mode(name, 0o640));
    let pinned =
        format!("markets --gateway {}@127.0.0.1:1", wire::SecretKey::from_phrase("pin").public());
    shell.fails(&pinned, 2, "usage").await;
    shell.fails(&serve("other.key"), 2, "bad_certificate").await;

    let _gateway =
        shell.command(&serve("own.key")).stderr(std::process::Stdio::null()).spawn().unwrap();
    let list = |options: &str| format!("proof list 1-1 --api {options}");
    let trusting = list(&format!("https://{address} --api-ca own.pem"));
    becomes(true, async || shell.run(&trusting).await.status.success()).await;
    shell.fails(&list(&format!("https://{address} --api-ca other.pem")), 1, "unreachable").await;
    shell.fails(&list(&format!("http://{address}")), 1, "unreachable").await;

    let (host, identity) = (Host::real(), Identity::from_seed(&[7; 32]));
    let listener = host.net.listen("127.0.0.1:0").await.unwrap();
    let (address, key, deployment) =
        (listener.address(), identity.public_key(), rig.site().deployment());
    let gateway = gateway::Gateway::new(host.clone(), Deployment::clone(deployment), 1_024);
    tokio::spawn(gateway::stream::serve(gateway, listener, Some(identity)));
    let secured = host.tls.connect(host.net.connect(&address).await.unwrap(), None, key).await;
    let (mut reader, mut writer) = host::frame::split(secured.unwrap(), 1_024);
    let request =
        Request::Hello { version: VERSION, deployment: deployment.id, ledger: LedgerId(9) };
    writer.send(&encode(&Call { id: 3, request })).await.unwrap();
    let response = Response::Refused(Refusal::UnknownLedger { ledger: LedgerId(9) });
    assert_eq!(decode(&reader.next().await.unwrap().unwrap()), Ok(Answer { id: 3, response }));
    rig.finish().await;
}
