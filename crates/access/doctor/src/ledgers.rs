//! Checks of one ledger's replicas.

use wire::*;

use super::{Finding, LedgerFacts, whole_seconds};

/// Deadlines are seconds long, so clocks further apart than this make commands fail.
const CLOCK_ERROR_MAX: Span = Span::seconds(3);

pub(super) fn check(
    ledger: &LedgerFacts,
    listed: &LedgerInfo,
    protocol: &Protocol,
) -> Vec<Finding> {
    let name = &ledger.name;
    if ledger.replicas.iter().all(Result::is_err) {
        let cause = ledger.replicas.iter().find_map(|it| it.as_ref().err()).cloned();
        return vec![Finding::error(
            "ledger_unreachable",
            format!("no replica of {name} answers ({})", cause.unwrap_or_default()),
            "start its replicas, or open their client ports to this machine. If their disks are \
             lost, follow the runbook's \"Restore a ledger\"",
        )];
    }
    let mut findings: Vec<_> =
        (0..ledger.replicas.len()).filter_map(|seat| replica(ledger, seat)).collect();
    let serving = ledger.replicas.len() - findings.len();
    if ledger.view.is_none() {
        findings.insert(0, Finding::error(
            "no_leader",
            format!("{name} has no leader with a majority, so it commits nothing"),
            "bring three replicas back, as below. If three are up, open the peer ports between them",
        ));
    } else if serving <= QUORUM {
        findings.insert(
            0,
            Finding::error(
                "no_spare_replica",
                format!("{name} has {serving} replicas in good order, so one more fault stops it"),
                "bring the others back, as below, and restart nothing else until then",
            ),
        );
    }
    // A machine that is seated again after a restore has a new generation, and is still where it was.
    let has_moved = |(held, listed): (&ReplicaInfo, &ReplicaInfo)| {
        *held != ReplicaInfo { generation: held.generation, ..listed.clone() }
    };
    if ledger.view.iter().flat_map(|view| &view.replicas).zip(&listed.replicas).any(has_moved) {
        findings.push(Finding::warning(
            "deployment_outdated",
            format!("a replica of {name} has been replaced since this deployment file was written"),
            "run `tidewater operator refresh` wherever the file is kept",
        ));
    }
    if ledger.view.as_ref().is_some_and(|view| view.protocol != *protocol) {
        findings.push(Finding::error(
            "deployment_damaged",
            format!("`[protocol]` in this deployment file is not what {name} was founded with"),
            "replace the file with another party's copy",
        ));
    }
    if let Some(error) = ledger.clock_error.filter(|error| *error > CLOCK_ERROR_MAX) {
        findings.push(Finding::warning(
            "clock_skew",
            format!("the clock of {name} is {} from this machine's", whole_seconds(error)),
            "run NTP here and on its replicas. A ledger that is behind catches up at its next \
             `tidewater operator propose hand-over`; one that is ahead never goes back",
        ));
    }
    findings.extend(upgrade(ledger));
    findings
}

fn upgrade(LedgerFacts { name, versions, .. }: &LedgerFacts) -> Option<Finding> {
    let (active, next) = (versions.active?, versions.offered()?);
    let old = Vec::from_iter(versions.lacking(next).iter().map(|seat| format!("replica {seat}")));
    let first = crate::listed(&old).map(|old| format!("upgrade {old}, and then "));
    Some(Finding::warning(
        "upgrade_unfinished",
        format!("{name} has upgraded replicas, and still runs version {active} of the rules"),
        format!(
            "{}activate version {next}, by the runbook's \"Upgrade a ledger\"",
            first.unwrap_or_default()
        ),
    ))
}

fn replica(ledger: &LedgerFacts, seat: usize) -> Option<Finding> {
    let who = format!("{} replica {seat}", ledger.name);
    let status = match &ledger.replicas[seat] {
        Ok(status) => status,
        Err(cause) => {
            return Some(Finding::warning(
                "replica_down",
                format!("{who} does not answer ({cause})"),
                "start it; its log says why it stopped. If its machine is gone, use \
                 `tidewater operator propose replace-replica`",
            ));
        }
    };
    let absent: Vec<_> = status.waiting_for.iter().map(ToString::to_string).collect();
    let lag = status.lag_behind(ledger.replicas.iter().flatten());
    let answers = |seat: &ReplicaId| ledger.replicas.get(seat.index()).is_some_and(Result::is_ok);
    let has_leader = ledger.view.is_some();
    let lost = ledger.replicas.iter().flatten().filter(|it| it.lost_data).count();
    let set_aside =
        crate::listed(&status.damaged_files).map(|it| format!("; it has set aside {it}"));
    let set_aside = set_aside.unwrap_or_default();
    let active = ledger.versions.active.unwrap_or_default();
    Some(match status.role {
        _ if ledger.versions.lacking(active).contains(&seat) => Finding::error(
            "replica_not_upgraded",
            format!("{who} does not support version {active} of the rules, which its ledger runs"),
            "upgrade it, and start it on the same folder",
        ),
        _ if status.is_disk_stalled() => Finding::warning(
            "replica_disk_stalled",
            format!("the disk of {who} has stalled, so it helps to commit nothing"),
            "repair that disk, or start the replica with an empty folder on another",
        ),
        Role::Diverged => Finding::error(
            "replica_diverged",
            format!("the state of {who} differs from its peers'"),
            "it is fetching theirs. Test its memory and disk, and check that all five run one version",
        ),
        Role::InDoubt | Role::CatchingUp if !has_leader && lost >= QUORUM => Finding::error(
            "replica_waiting",
            format!("{who} waits, because {lost} of the five have lost data{set_aside}"),
            "delete nothing, and follow the runbook's \"Restore a ledger\": stop this replica if it \
             is one of those, move its files elsewhere, and run `tidewater operator restore`",
        ),
        // An override would abandon the logs of replicas that are there.
        Role::InDoubt | Role::CatchingUp
            if !has_leader && !absent.is_empty() && status.waiting_for.iter().all(answers) =>
        {
            Finding::error(
                "replica_waiting",
                format!(
                    "{who} cannot vouch for its disk, and waits for replicas {}, which are running{set_aside}",
                    absent.join(", ")
                ),
                "do not override. If it lasts, open the peer ports between them. If one of them is a \
             replacement, give all five the newest deployment file and restart them. After a \
             restore, its log says if the backup may be of another history: see the runbook's \
             \"Restore a ledger\"",
            )
        }
        Role::InDoubt | Role::CatchingUp if !has_leader && !absent.is_empty() => Finding::error(
            "replica_waiting",
            format!(
                "{who} cannot vouch for its disk, and waits for replicas {}{set_aside}",
                absent.join(", ")
            ),
            "start those, with empty folders if their disks are lost. If one was replaced, give all \
             five the newest deployment file. Only if they cannot be \
             started, run `tidewater operator override` on the replicas that wait",
        ),
        Role::InDoubt | Role::CatchingUp => Finding::warning(
            "replica_rejoining",
            format!("{who} is starting or rejoining{set_aside}"),
            "wait. If it lasts, check that its peers can reach its peer port, that it was founded \
             or has been seated, and that its deployment file is current",
        ),
        Role::Candidate if has_leader => Finding::warning(
            "replica_cut_off",
            format!("{who} does not hear its leader"),
            "open its peer port to the other four, or raise --silence above the round trip",
        ),
        _ if lag.is_some() => Finding::warning(
            "replica_lagging",
            format!("{who} is {} behind", whole_seconds(lag?)),
            "give it a faster disk or more cores, if it does not catch up",
        ),
        _ if status.lacks_link_key => Finding::warning(
            "replica_not_signing",
            format!("{who} votes, but lacks its link key and so signs nothing"),
            "give its card to `tidewater operator propose rotate-keys`. If it has none, make one \
             on its machine with `tidewater operator new-link-key`",
        ),
        _ => return None,
    })
}

/// Why `seat` should not be stopped now. With none, four replicas in good order would remain.
pub fn blockers_to_stopping(ledger: &LedgerFacts, seat: ReplicaId) -> Vec<String> {
    let others = (0..ledger.replicas.len()).filter(|&other| other != seat.index());
    let mut blockers: Vec<_> = others.filter_map(|it| Some(replica(ledger, it)?.problem)).collect();
    blockers.extend(ledger.view.is_none().then(|| format!("{} has no leader", ledger.name)));
    blockers
}
