//! A report on backing, as text.

use backing::{AccountReport, Cover, Form, LedgerReport, Report, Verdict};
use wire::Span;

use crate::output::{table, word};

pub fn headline(report: &Report) -> &'static str {
    match (report.verdict, report.form) {
        (Verdict::Backed, Form::Short) => {
            "Backed: the ledgers hold all that the venue counts on, in total."
        }
        (Verdict::Backed, Form::Account) => {
            "Backed: a lien holds each of this account's claims that gives credit."
        }
        (Verdict::Backed, Form::Full) => {
            "Backed: a lien holds each claim that gives credit, and winners can be paid."
        }
        (Verdict::Deficit, _) => {
            "In deficit: credit is backed, but winners are owed more than can be collected."
        }
        (Verdict::Unproven, _) => {
            "Unproven: nothing is shown to be wrong, but a ledger could not be compared."
        }
        (Verdict::Unbacked, _) => "NOT BACKED: the venue counts on collateral that is not there.",
    }
}

pub fn report(report: &Report, headline: &str, age: Span) -> String {
    let (form, time) = (word(&report.form), report.as_of);
    let mut summary = vec![
        headline.to_owned(),
        format!("This {form} statement is of {time:.0}, and is {age} old."),
    ];
    summary.extend(report.ledgers.iter().flat_map(notes_on));
    summary.extend(report.problems.iter().map(|problem| format!("  - {problem}")));
    if let more @ 1.. = report.problem_count - report.problems.len() as u64 {
        summary.push(format!("  - and {more} more"));
    }
    let figures = match (&report.account, report.cover) {
        (Some(account), _) => account_of(account),
        (_, Some(cover)) => cover_of(cover, report.claims),
        _ => format!(
            "By the venue's own count, ${} would be left if everyone were paid.",
            report.fund_value
        ),
    };
    let limits = report.does_not_prove.iter().map(|limit| format!("\n  - {limit}"));
    let limits = format!("It does not prove:{}", String::from_iter(limits));
    [summary.join("\n"), assets(report), figures, limits].join("\n\n")
}

fn notes_on(LedgerReport { name, restored, doubt, retired, .. }: &LedgerReport) -> Vec<String> {
    let retired = if *retired { ", which is retired," } else { "" };
    let doubt = doubt.map(|doubt| format!("Nothing is proven of {name}{retired} because {doubt}."));
    let restored = restored.map(|at| format!("{name} was restored from a backup at {at:.0}."));
    doubt.into_iter().chain(restored).collect()
}

fn assets(report: &Report) -> String {
    let shown = report.assets.iter().filter(|it| report.account.is_none() || it.credited.0 > 0);
    let rows = shown.map(|it| {
        let ledger = report.ledgers[it.ledger.index()].name.clone();
        let [credited, backed, pool] = [it.credited, it.backed, it.pool].map(|it| it.to_string());
        [it.name.clone(), ledger, format!("${}", it.credit), credited, backed, pool]
    });
    table(["Asset", "Ledger", "Credit", "For units", "Proven locked", "Pool"], rows)
}

fn account_of(
    AccountReport { key, cash, balance, credit, positions, claims }: &AccountReport,
) -> String {
    let credit =
        credit.map_or("not proven while a price is in doubt".into(), |it| format!("${it}"));
    format!(
        "Account {key}\nCash ${cash}, balance ${balance}, credit {credit}. Positions: {}. Claims: {}.",
        positions.len(),
        claims.len()
    )
}

fn cover_of(Cover { owed, pools, seizures, debts, surplus }: Cover, claims: u64) -> String {
    let rows = [
        ("The pools", pools),
        ("Seizures in flight", seizures),
        ("Debts that liens can pay", debts),
        ("Less what winners are owed", owed),
        ("Left for the insurance fund", surplus),
    ];
    let rows = rows.map(|(what, value)| [what.to_owned(), format!("${value}")]);
    format!("Claims compared with their liens: {claims}\n\n{}", table(["Cover", "Value"], rows))
}
