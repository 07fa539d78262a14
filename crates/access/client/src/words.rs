//! A command in words, for whoever must approve it. Every signed field is shown, and nothing else.
//!
//! The Python and TypeScript clients give the same text, which docs/signing-vectors.json pins.

use std::fmt::{Display, Write};

use wire::*;

/// What a signature on `command` would stand for. `names` should come from a trusted deployment file.
pub fn describe(command: &Command, names: &Names) -> Result<String, Refusal> {
    let mut words = Words { names, text: String::new() };
    words.action(&command.action)?;
    let Command { deployment, ledger, signer, request, deadline, .. } = command;
    let Words { text, .. } = words;
    Ok(format!(
        "{text}Signer: {}\nLedger: {ledger} of deployment {deployment}\nRequest: {request}\nUntil: {deadline:.0}",
        Address(*signer)
    ))
}

struct Words<'a> {
    names: &'a Names,
    text: String,
}

impl Words<'_> {
    fn action(&mut self, action: &Action) -> Result<(), Refusal> {
        const SPARE: &str = "all that the margin can spare";
        const OWN: &str = "the signer's";
        match *action {
            Action::Mint { asset, ref grants } => {
                self.title("Mint new units").asset(asset);
                grants
                    .iter()
                    .fold(self, |words, it| words.key("To", it.to).line("Amount", it.amount))
            }
            Action::Transfer { asset, to, amount } => {
                self.title("Transfer free funds").asset(asset).key("To", to).line("Amount", amount)
            }
            Action::Lock { asset, amount, life } => self
                .title("Lock free funds")
                .asset(asset)
                .line("Amount", amount)
                .line("Life", span(life)),
            Action::TopUp { lien, amount, life } => (self.title("Add to a lien"))
                .line("Lien", lien)
                .line("Amount", amount)
                .optional("Life", life.map(span), "unchanged"),
            Action::Extend { lien, life } => {
                self.title("Extend a lien").line("Lien", lien).line("Life", span(life))
            }
            Action::Release { lien, amount } => self
                .title("Release collateral")
                .line("Lien", lien)
                .optional("Amount", amount, SPARE),
            Action::FundPool { asset, amount } => self
                .title("Give free funds to the insurance fund")
                .asset(asset)
                .line("Amount", amount),
            Action::Payout { asset, value, cut_max } => (self.title("Take cash out of the venue"))
                .asset(asset)
                .line("Dollars", value)
                .line("Largest cut", cut_max),
            Action::DeadMansSwitch { account, after } => (self.title("Set the dead-man's switch"))
                .optional("Account", account.map(Address), OWN)
                .optional("Cancel after", after.map(span), "never"),
            Action::ApproveAgent { agent, life } => (self.title("Let an agent trade"))
                .key("Agent", agent)
                .optional("Life", life.map(span), "none, which stops it"),
            Action::ReleaseWithLimits { lien, amount, seize_max, within } => (self
                .title("Release collateral"))
            .line("Lien", lien)
            .optional("Amount", amount, SPARE)
            .optional("Most dollars seized", seize_max, "no limit")
            .optional("Reach the venue within", within.map(span), "the default"),
            Action::PayDebt { lien, value } => (self.title("Pay a debt from a lien"))
                .line("Lien", lien)
                .optional("Most dollars", value, "all that is owed"),
            Action::ApproveKeeper { asset, terms } => {
                self.title("Replace the keeper").asset(asset);
                match terms {
                    None => self.line("Keeper", "none, which stops it"),
                    Some(KeeperTerms { key, life, lien_life_max, budget }) => (self
                        .key("Keeper", key))
                    .line("Life", span(life))
                    .line("Longest life of a lien", span(lien_life_max))
                    .line("Budget", budget),
                }
            }
            Action::Keep { owner, upkeep } => {
                return self.title("As a keeper").key("Owner", owner).action(&upkeep.into());
            }
            Action::ActFor { account, ref action } => {
                return self.title("For a sub-account").key("Account", account).action(action);
            }
            Action::FundSubAccount { account, upkeep } => {
                self.title("For a sub-account, from its parent's funds").key("Account", account);
                return self.action(&upkeep.into());
            }
            Action::MoveCollateral { lien, to, amount, life, seize_max } => (self
                .title("Move collateral"))
            .line("Lien", lien)
            .key("To", to)
            .optional("Amount", amount, SPARE)
            .optional("Life", life.map(span), "none, so it is left free")
            .optional("Most dollars seized", seize_max, "no limit"),
            Action::TransferCash { from, to, value } => {
                self.title("Move cash").key("From", from).key("To", to).line("Dollars", value)
            }
            Action::Prefer { account, preference } => {
                self.title("Make a choice").optional("Account", account.map(Address), OWN);
                self.preference(preference)
            }
            Action::Attest { ref report } => self.report(report),
            Action::Redeem { asset, amount, ref to, fee_max } => (self
                .title("Withdraw free funds"))
            .asset(asset)
            .line("Amount", amount)
            .line("To", quoted(to))
            .line("Highest fee", fee_max),
            Action::Endorse { slot, ref purpose, ref signature } => {
                self.title("Endorse a gate's slot").line("Slot", slot);
                match &**purpose {
                    SlotPurpose::Empty => self.title("It is empty"),
                    SlotPurpose::Pay { redemption } => self.title("It pays").redemption(redemption),
                    SlotPurpose::Call { call } => self.title("A call").line("Call", quoted(call)),
                }
                .line("Signature", quoted(signature))
            }
            Action::Cover { asset, amount } => self
                .title("Burn free funds for a short reserve")
                .asset(asset)
                .line("Amount", amount),
            Action::Trade { .. }
            | Action::Report { .. }
            | Action::TimedReport { .. }
            | Action::Revoke { .. }
            | Action::Operate { .. }
            | Action::Propose { .. } => {
                return Err(Refusal::invalid("only a command that can be saved is put in words"));
            }
        };
        Ok(())
    }

    fn preference(&mut self, preference: Preference) -> &mut Self {
        match preference {
            Preference::InitialMargin { market, rate } => {
                let name = self.names.markets.iter().find(|it| it.id == market).map(|it| &it.name);
                (self.title("Initial margin"))
                    .line("Market", named("market", market, name))
                    .optional("Rate", rate, "the default")
            }
            Preference::MarginCall { level } => {
                self.title("Margin call").optional("Level", level, "the default")
            }
            Preference::SeizeFirst { asset: Some(asset) } => self.title("Seize first").asset(asset),
            Preference::SeizeFirst { asset: None } => {
                self.title("Seize first").line("Asset", "the default")
            }
        }
    }

    fn report(&mut self, report: &GateReport) -> &mut Self {
        (self.title("Report to a gate"))
            .line("Restore", report.restore.0)
            .line("After", report.after)
            .line("Up to", report.upto)
            .line("Mark", quoted(&report.mark))
            .flag("At the end", report.at_end);
        for item in &report.items {
            match item {
                GateItem::Deposit { asset, to, amount, reference } => (self.title("A deposit"))
                    .asset(*asset)
                    .line("To", quoted(to))
                    .line("Amount", amount)
                    .line("Reference", quoted(reference)),
                GateItem::Used { slot, redemption, succeeded, reference } => {
                    self.title("A slot was used").line("Slot", slot);
                    match redemption {
                        Some(redemption) => self.redemption(redemption),
                        None => self.line("Redemption", "none"),
                    }
                    .flag("Succeeded", *succeeded)
                    .line("Reference", quoted(reference))
                }
                GateItem::Call { call } => self.title("A call").line("Call", quoted(call)),
            };
        }
        report.reserves.iter().fold(self, |words, it| {
            (words.title("A reserve").asset(it.asset))
                .line("Held", it.held)
                .optional("Payable", it.payable, "no limit")
        })
    }

    fn redemption(
        &mut self,
        Redemption { id, owner, asset, amount, to }: &Redemption,
    ) -> &mut Self {
        (self.line("Redemption", id).key("Owner", *owner).asset(*asset))
            .line("Amount", amount)
            .line("To", quoted(to))
    }

    fn title(&mut self, title: &str) -> &mut Self {
        _ = writeln!(self.text, "{title}");
        self
    }

    fn line(&mut self, label: &str, value: impl Display) -> &mut Self {
        _ = writeln!(self.text, "  {label}: {value}");
        self
    }

    fn optional(&mut self, label: &str, value: Option<impl Display>, absent: &str) -> &mut Self {
        self.line(label, value.map_or(absent.to_owned(), |it| it.to_string()))
    }

    fn flag(&mut self, label: &str, value: bool) -> &mut Self {
        self.line(label, if value { "yes" } else { "no" })
    }

    fn key(&mut self, label: &str, key: Key) -> &mut Self {
        self.line(label, Address(key))
    }

    fn asset(&mut self, id: AssetId) -> &mut Self {
        let name = self.names.assets.iter().find(|it| it.id == id).map(|it| &it.name);
        self.line("Asset", named("asset", id, name))
    }
}

fn named(kind: &str, id: impl Display, name: Option<&String>) -> String {
    name.map_or(format!("{kind} {id}"), |name| format!("{name} ({kind} {id})"))
}

fn span(Span(mut rest): Span) -> String {
    let units = [
        ("d", 86_400_000_000),
        ("h", 3_600_000_000),
        ("m", 60_000_000),
        ("s", 1_000_000),
        ("us", 1),
    ];
    let parts = Vec::from_iter(units.into_iter().filter_map(|(unit, size)| {
        let count = rest / size;
        rest %= size;
        (count > 0).then(|| format!("{count}{unit}"))
    }));
    if parts.is_empty() { "0s".to_owned() } else { parts.join(" ") }
}

/// Whoever drew up the command chose this text, so it must not pass for other lines or other letters.
fn quoted(text: &str) -> String {
    let escaped = text.chars().map(|it| match it {
        ' '..='~' if it != '"' && it != '\\' => it.to_string(),
        _ => it.escape_unicode().to_string(),
    });
    format!("\"{}\"", String::from_iter(escaped))
}

#[test]
fn the_published_vectors_have_the_published_words() {
    let text = include_str!("../../../../docs/signing-vectors.json");
    let file: serde_json::Value = serde_json::from_str(text).unwrap();
    let names = serde_json::from_value(file["names"].clone()).unwrap();
    for vector in file["vectors"].as_array().unwrap() {
        let command: Command = serde_json::from_value(vector["command"].clone()).unwrap();
        let words = describe(&command, &names).ok();
        assert_eq!(words.as_deref(), vector["words"].as_str(), "{}", vector["name"]);
        assert_eq!(words.is_some(), command.action.can_be_saved());
    }
}
