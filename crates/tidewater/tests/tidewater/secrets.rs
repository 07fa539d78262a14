//! Secret keys are never printed, and their files are whole and durable or not there at all.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use crate::shell::Shell;

fn with_deployment() -> Shell {
    let shell = Shell::new();
    fs::write(shell.path().join("public.toml"), fixtures::deployment(1).to_toml()).unwrap();
    shell
}

/// Checks that `line` is refused with no part of `secret`, in digits or as a list of bytes.
async fn keeps(shell: &Shell, line: &str, secret: &str) {
    let output = shell.run(line).await;
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    let part = &secret[8..24];
    let as_bytes = format!("{:?}", part.as_bytes());
    assert!(!said.contains(part) && !said.contains(as_bytes.trim_matches(['[', ']'])), "{said}");
    assert_eq!(output.status.code(), Some(2), "`{line}`: {said}");
}

#[tokio::test]
async fn a_key_that_is_given_in_the_wrong_place_is_not_printed() {
    let shell = with_deployment();
    shell.text("keys new").await;
    let key = fs::read_to_string(shell.path().join("trader.key")).unwrap();
    let public = fs::read_to_string(shell.path().join("public.toml")).unwrap();
    let digits = "1234567890123456789".to_owned() + &"a".repeat(45);
    for (text, secret) in [
        (key.clone(), &key),
        (format!("\u{feff}{}\r\n", key.trim()), &key),
        (public + &key, &key),
        (digits.clone(), &format!("00000000{digits}")),
    ] {
        fs::write(shell.path().join("wrong"), text).unwrap();
        for line in [
            "status --deployment wrong",
            "relay --json --deployment wrong",
            "init deployment wrong wrong --out never",
            "init check wrong --deployment public.toml",
            "operator show wrong --deployment public.toml",
            "proof verify wrong --deployment public.toml",
            "drill wrong",
        ] {
            keeps(&shell, line, secret).await;
        }
    }
    let key = key.trim();
    keeps(&shell, &format!("keys show --key {key}"), key).await;
    keeps(&shell, &format!("oracle --walk --key {key} --deployment public.toml"), key).await;
}

#[tokio::test]
async fn a_certificates_key_that_has_lost_its_line_ends_is_not_printed() {
    let shell = with_deployment();
    let pem = rcgen::KeyPair::generate().unwrap().serialize_pem();
    fs::write(shell.path().join("flat.pem"), pem.trim().replace('\n', " ")).unwrap();
    fs::set_permissions(shell.path().join("flat.pem"), fs::Permissions::from_mode(0o600)).unwrap();
    for line in [
        "gateway --deployment public.toml --http 127.0.0.1:0 --tls-cert flat.pem --tls-key flat.pem",
        "status --deployment flat.pem",
    ] {
        keeps(&shell, line, pem.lines().nth(2).unwrap()).await;
    }
}

#[tokio::test]
async fn a_command_that_cannot_write_leaves_no_key_behind() {
    let shell = Shell::new();
    let init = "init replica --keys keys --host 127.0.0.1 --out";
    for line in ["keys new --key keys/trader.key", &format!("{init} a.card")] {
        let script = format!("trap '' XFSZ; ulimit -f 0; tidewater {line}");
        let output = shell.program("bash").args(["-c", &script]).output().await.unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
    }
    shell.fails(&format!("{init} nowhere/a.card"), 1, "io").await;
    assert_eq!(fs::read_dir(shell.path().join("keys")).unwrap().count(), 0);
    shell.text(&format!("{init} a.card")).await;
}

mod traced {
    use super::*;

    #[tokio::test]
    #[ignore = "needs strace"]
    async fn each_new_folder_above_a_key_is_synced() {
        let shell = Shell::new();
        let words = "-fy -e trace=fsync tidewater keys new --key a/b/trader.key".split(' ');
        let trace = shell.program("strace").args(words).output().await.expect("strace runs").stderr;
        let (trace, top) =
            (String::from_utf8(trace).unwrap(), shell.path().canonicalize().unwrap());
        for folder in ["", "/a", "/a/b"] {
            assert!(trace.contains(&format!("<{}{folder}>", top.display())), "{folder}: {trace}");
        }
    }
}
