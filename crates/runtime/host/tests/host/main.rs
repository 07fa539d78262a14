//! The same stories on the real host and the simulated one, then each one's own.

use std::io::ErrorKind;
use std::time::Duration;

use tidewater_host::simulated::{DiskFault, World};
use tidewater_host::tls::Identity;
use tidewater_host::{Host, Stream, frame};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

const A_WHILE: Duration = Duration::from_secs(5);

fn hosts() -> [Host; 2] {
    [Host::real(), World::new(1).machine("a").start()]
}

async fn connection(client: &Host, server: &Host) -> (Stream, Stream) {
    let mut listener = server.net.listen("127.0.0.1:0").await.unwrap();
    let near = client.net.connect(&listener.address()).await.unwrap();
    (near, listener.accept().await.unwrap().0)
}

#[tokio::test]
async fn a_port_in_use_is_named() {
    for host in hosts() {
        let first = host.net.listen("127.0.0.1:0").await.unwrap();
        let error = host.net.listen(&first.address()).await.err().unwrap();
        assert_eq!(error.kind(), ErrorKind::AddrInUse);
        assert!(error.to_string().contains(&first.address()), "{error}");
    }
}

#[tokio::test]
async fn frames_arrive_whole_and_in_order_then_end() {
    for host in hosts() {
        let (near, far) = connection(&host, &host).await;
        let sent = [vec![], vec![1], vec![2; 1 << 20], vec![3; 70]];
        let (sender, frames) = tokio::sync::mpsc::channel(4);
        sent.iter().for_each(|frame| sender.try_send(frame.clone()).unwrap());
        drop(sender);
        tokio::spawn(frame::split(near, 0).1.forward(frames));
        let (mut reader, _writer) = frame::split(far, 1 << 20);
        for frame in sent {
            assert_eq!(reader.next().await.unwrap().unwrap(), frame);
        }
        assert_eq!(reader.next().await.unwrap(), None);
    }
}

#[tokio::test]
async fn an_oversized_frame_is_refused_on_its_length_and_a_cut_one_is_an_error() {
    let refusal = frame::FrameReader::new(&[101, 0, 0, 0][..], 100).next().await.unwrap_err();
    assert_eq!(refusal.to_string(), "a frame of 101 bytes is over the limit of 100");
    let cut = frame::FrameReader::new(&[2, 0, 0, 0, 9][..], 100).next().await.unwrap_err();
    assert_eq!(cut.kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn tls_tells_the_server_which_key_the_client_proved() {
    let (server, peer) = (Identity::from_seed(&[1; 32]), Identity::from_seed(&[2; 32]));
    for host in hosts() {
        for client in [Some(&peer), None] {
            let (near, far) = connection(&host, &host).await;
            let connecting = host.tls.connect(near, client, server.public_key());
            let (mut near, (mut far, proved)) =
                tokio::try_join!(connecting, host.tls.accept(far, &server)).unwrap();
            assert_eq!(proved, client.map(Identity::public_key));
            near.write_u8(42).await.unwrap();
            near.flush().await.unwrap();
            assert_eq!(far.read_u8().await.unwrap(), 42);
        }
    }
}

#[tokio::test]
async fn tls_refuses_a_server_with_another_key() {
    let (expected, impostor) = (Identity::from_seed(&[1; 32]), Identity::from_seed(&[2; 32]));
    for host in hosts() {
        let (near, far) = connection(&host, &host).await;
        let connecting = host.tls.connect(near, None, expected.public_key());
        let (connected, _) = tokio::join!(connecting, host.tls.accept(far, &impostor));
        assert_eq!(connected.err().unwrap().kind(), ErrorKind::InvalidData);
    }
}

#[tokio::test]
async fn tls_refuses_a_client_that_speaks_plain_text() {
    let host = Host::real();
    let (mut near, far) = connection(&host, &host).await;
    near.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(host.tls.accept(far, &Identity::from_seed(&[1; 32])).await.is_err());
}

#[test]
fn an_identity_is_the_key_pair_of_rfc_8032() {
    let seed = hex::decode("9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60");
    let identity = Identity::from_seed(&seed.unwrap().try_into().unwrap());
    let public = "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a";
    assert_eq!(hex::encode(identity.public_key()), public);
}

#[tokio::test]
async fn a_worker_runs_jobs_in_order() {
    for host in hosts() {
        let worker = host.worker("test", Vec::new());
        (0..20).for_each(|job| worker.submit(move |seen| seen.push(job)));
        assert_eq!(worker.run(std::mem::take).await, Vec::from_iter(0..20));
        assert_eq!(host.compute(|| 6 * 7).await, 42);
    }
}

#[tokio::test]
async fn a_short_job_runs_at_once_unless_it_would_overtake_another() {
    let worker = Host::real().worker("test", Vec::new());
    let note = |job| move |seen: &mut Vec<_>| seen.push((job, std::thread::current().id()));
    let (release, held) = std::sync::mpsc::channel();
    worker.submit_short(note(1));
    worker.submit(move |_| held.recv().unwrap());
    worker.submit_short(note(2));
    release.send(()).unwrap();
    worker.run(|_| ()).await;
    worker.submit_short(note(3));
    let seen = worker.run(std::mem::take).await.into_iter();
    let ran_here = seen.map(|(job, thread)| (job, thread == std::thread::current().id()));
    assert_eq!(Vec::from_iter(ran_here), [(1, true), (2, false), (3, true)]);
}

#[tokio::test]
async fn folders_lock_rename_and_keep_open_files_readable() {
    let temporary = tempfile::tempdir().unwrap();
    for host in hosts() {
        let folder = host.disk.folder(&temporary.path().join("new/data")).unwrap();
        let lock = folder.lock().unwrap();
        assert_eq!(folder.lock().err().unwrap().kind(), ErrorKind::WouldBlock);
        drop(lock);
        folder.lock().unwrap();

        folder.replace("file", b"old").unwrap();
        let old = folder.open("file").unwrap();
        folder.replace("file", b"newer").unwrap();
        assert_eq!(old.size().unwrap(), 3);
        assert_eq!(old.read_at(1, &mut [0; 3]).unwrap_err().kind(), ErrorKind::UnexpectedEof);
        assert_eq!(folder.read("file").unwrap().unwrap(), b"newer");
        assert_eq!(folder.read("absent").unwrap(), None);
        assert_eq!(folder.list().unwrap(), ["file"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_holds_one_direction_until_it_heals() {
    let world = World::new(1);
    let (a, b) = (world.machine("a"), world.machine("b"));
    let (mut near, mut far) = connection(&a.start(), &b.start()).await;
    world.cut(&a, &b);
    near.write_u8(1).await.unwrap();
    far.write_u8(2).await.unwrap();
    assert_eq!(near.read_u8().await.unwrap(), 2);
    assert!(timeout(A_WHILE, far.read_u8()).await.is_err());
    world.heal();
    assert_eq!(far.read_u8().await.unwrap(), 1);
}

#[tokio::test(start_paused = true)]
async fn peers_hear_of_a_kill_at_once_but_of_a_power_loss_only_after_the_reboot() {
    let world = World::new(1);
    let (client, server) = (world.machine("a").start(), world.machine("b"));
    let (mut near, _far) = connection(&client, &server.start()).await;
    server.kill();
    assert_eq!(near.read(&mut [0]).await.unwrap(), 0);

    let (mut near, _far) = connection(&client, &server.start()).await;
    server.power_off();
    assert!(timeout(A_WHILE, near.read(&mut [0])).await.is_err());
    server.start();
    assert_eq!(near.read(&mut [0]).await.unwrap(), 0);
}

#[test]
fn a_power_loss_keeps_synced_bytes_and_drops_tears_or_keeps_the_rest() {
    let mut survivors = std::collections::BTreeSet::new();
    for seed in 0..50 {
        let machine = World::stepped(seed).machine("a");
        let folder = machine.start().disk.folder("data".as_ref()).unwrap();
        folder.replace("file", &[1; 512]).unwrap();
        let file = folder.open("file").unwrap();
        machine.fail_disk_after(1, DiskFault::PowerOff);
        file.write_at(512, &[2; 1024]).unwrap();
        assert!(file.sync().is_err() && !machine.is_running());
        let bytes = machine.disk_image().pop_first().unwrap().1;
        assert_eq!(bytes[..512], [1; 512]);
        survivors.insert(bytes.iter().filter(|byte| **byte == 2).count());
    }
    assert_eq!(Vec::from_iter(survivors), [0, 512, 1024]);
}
