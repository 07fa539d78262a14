//! Sending commands: in the order submitted, and never called refused while a copy may have run.

use std::pin::pin;

use tokio::time::{timeout, timeout_at};
use wire::stream::{Request, Response};
use wire::*;

use super::Ledger;
use super::leaving::leave_if_nothing_runs;
use super::line::Turn;
use super::outcomes::{Fate, is_inadmissible};
use super::signers::Signers;
use super::time::CONFIRMATION_TIME_MAX;
use crate::backoff::Backoff;
use crate::clock::Called;
use crate::outbox::{Entry, Place};
use crate::unsent::OtherCopies;
use crate::{Error, Result, Signer};

/// Who has a command's signed bytes.
#[derive(Clone, Copy)]
enum Holder<'a> {
    /// The caller, who may send them again.
    Caller,
    /// Only the call that sends them. It has their secret, if it has counted them in its session. An
    /// outside signer is never asked for a barrier, since its user did not call for one.
    ThisCall(Option<&'a SecretKey>),
    /// Someone else, who is told of no resend and so counts on the order of their commands.
    Stranger,
}

impl<'a> Holder<'a> {
    fn key(self) -> Option<&'a SecretKey> {
        if let Self::ThisCall(key) = self { key } else { None }
    }

    fn is_stranger(self) -> bool {
        matches!(self, Self::Stranger)
    }
}

/// Why a command has no receipt.
struct Failure {
    /// `None` if the caller's patience ran out with no word from the ledger.
    refusal: Option<Refusal>,
    /// Whether some copy that this call sent may have entered the log.
    in_doubt: bool,
}

fn is_out_of_time(refusal: &Refusal) -> bool {
    matches!(refusal, Refusal::DeadlinePassed | Refusal::DeadlineTooFar { .. })
}

/// Whether the same bytes could run once their ledger has activated a later version. A leader of
/// the previous release cannot even read them.
fn is_too_new(action: &Action, refusal: &Refusal) -> bool {
    match refusal {
        Refusal::NotActivated { .. } => true,
        Refusal::Malformed { .. } => action.since() > Version::PREVIOUS_RELEASE,
        _ => false,
    }
}

/// The encoded request that submits a command, and that command again. With an `encoding`, it asks
/// for a signed receipt.
fn encode_submission(
    mut signed: Box<Signed>,
    encoding: Option<Encoding>,
) -> (Vec<u8>, Box<Signed>) {
    let request = match encoding {
        Some(encoding) => Request::SubmitForSignature { signed: *signed, encoding },
        None => Request::Submit(*signed),
    };
    let encoded = encode(&request);
    let (Request::Submit(command) | Request::SubmitForSignature { signed: command, .. }) = request
    else {
        unreachable!("it was made above")
    };
    *signed = command;
    (encoded, signed)
}

/// What became of a command that was passed on for someone else.
#[derive(Debug)]
pub enum Forwarded {
    Receipt(Receipt),
    /// A receipt under a replica's signature, unchecked.
    Signed(SignedAnswer),
}

impl Ledger {
    /// Sends a command until the ledger gives its final word, which may be a refusal. One signer's
    /// commands enter the log in the order that their futures are first polled.
    ///
    /// An error other than [`Error::Unknown`] means that no copy has run, or is on its way.
    pub fn submit(&self, signed: Signed) -> impl Future<Output = Result<Receipt>> {
        let signed = Box::new(signed);
        async move {
            let Command { signer, ref action, .. } = signed.command;
            let turn = self.0.lines.join(signer, action, self.patience(), None);
            self.settle(signed, Holder::Caller, turn).await
        }
    }

    /// Signs `action` once, and submits it. Only a price report, which needs no order, is signed again
    /// if the ledger refuses its echo or its deadline.
    pub async fn execute(&self, key: &dyn Signer, action: Action) -> Result<Done> {
        self.execute_as_of(Called::now(self.host()), key, action).await
    }

    /// The same, with a deadline that counts from when the user `called`.
    pub(crate) async fn execute_as_of(
        &self,
        called: Called,
        key: &dyn Signer,
        action: Action,
    ) -> Result<Done> {
        if let Action::Report { .. } = action {
            return Box::pin(self.execute_report(called, key, action)).await;
        }
        Ok(self.call_as_of(Some(called), key, action, |_| ()).await?.0.outcome?)
    }

    async fn execute_report(
        &self,
        called: Called,
        key: &dyn Signer,
        report: Action,
    ) -> Result<Done> {
        let run = async || {
            Ok(self.call_as_of(Some(called), key, report.clone(), |_| ()).await?.0.outcome?)
        };
        match run().await {
            Err(Error::Refused(why))
                if (why == Refusal::PricesStale
                    || is_out_of_time(&why) && !self.uses_gateway())
                    && called.age(self.host()) < self.life_of(&report) =>
            {
                run().await
            }
            result => result,
        }
    }

    /// Signs and submits `action` once, in this handle's session as [`execute`](Self::execute) does. The
    /// receipt comes with what `note` made of the command, just before it was sent.
    pub fn call<T>(
        &self,
        key: &dyn Signer,
        action: Action,
        note: impl FnOnce(&Command) -> T,
    ) -> impl Future<Output = Result<(Receipt, T)>> {
        self.call_as_of(None, key, action, note)
    }

    /// Unless the user `called` earlier, the deadline counts from the first poll.
    ///
    /// A busy client has thousands of these futures, and pays for each byte of them. So whatever
    /// seldom waits is boxed.
    async fn call_as_of<T>(
        &self,
        called: Option<Called>,
        key: &dyn Signer,
        action: Action,
        note: impl FnOnce(&Command) -> T,
    ) -> Result<(Receipt, T)> {
        let (now, signer) = (Called::now(self.host()), key.public());
        let called = called.unwrap_or(now);
        let left = Span(self.life_of(&action).0.saturating_sub(called.until(now).0));
        let first_count = || self.host().random.u64() >> 1;
        let turn = self.0.lines.join(signer, &action, left.into(), Some(&first_count));
        let holder = Holder::ThisCall(turn.count.and(key.secret()));
        let signed =
            match key.secret().and_then(|it| Some((it, self.kept_for(&action, called, now)?))) {
                Some((secret, (timeline, stamp))) => Box::new(
                    self.draft_naming(timeline, turn.count, signer, action, stamp).sign(secret),
                ),
                None => Box::pin(self.read_and_sign((called, left), &turn, key, action)).await?,
            };
        if self.uses_gateway() && !self.has_time(&signed.command) {
            self.0.unsent.forget(&signed.command);
            self.redialer().leave_if_slower_than(self.life_of(&signed.command.action).into());
            return Err(Refusal::DeadlinePassed.into());
        }
        let noted = note(&signed.command);
        Ok((self.settle(signed, holder, turn).await?, noted))
    }

    /// Its reads must end within the time that was `left` of the command's life.
    async fn read_and_sign(
        &self,
        (called, left): (Called, Span),
        turn: &Turn<'_>,
        key: &dyn Signer,
        action: Action,
    ) -> Result<Box<Signed>> {
        let opens_risk = action.opens_risk();
        let drafting = self.draft_as_of(called, turn.count, key.public(), action);
        let command = timeout_at(turn.ends_at, drafting)
            .await
            .map_err(|_| self.expired(left, opens_risk))??;
        self.sign_in_time(called, command, key).await.map(Box::new)
    }

    /// Passes on someone else's command, in order with their others. Whenever it may have run, any
    /// refusal becomes `Unavailable`, which tells them to resend.
    pub async fn forward_command(&self, signed: Signed) -> Result<Receipt, Refusal> {
        match self.forward_command_as(signed, None).await? {
            Forwarded::Receipt(receipt) => Ok(receipt),
            Forwarded::Signed(_) => Err(Error::Protocol { expected: "a receipt" }.into_refusal()),
        }
    }

    /// The same. With an `encoding`, the leader is asked to sign the receipt. One that had to be
    /// looked up afterwards still comes plain.
    pub async fn forward_command_as(
        &self,
        signed: Signed,
        encoding: Option<Encoding>,
    ) -> Result<Forwarded, Refusal> {
        let (request, signed) = encode_submission(signed.into(), encoding);
        self.0.unsent.forget(&signed.command);
        match self.send(&signed.command, request, Holder::Stranger, None).await.map(|it| *it) {
            Ok(Response::Receipt(receipt)) => Ok(Forwarded::Receipt(receipt)),
            Ok(Response::SignedAnswer(receipt)) => Ok(Forwarded::Signed(receipt)),
            Ok(_) => Err(Error::Protocol { expected: "a receipt" }.into_refusal()),
            Err(Failure { refusal, in_doubt: true }) => {
                Err(Refusal::unavailable(self.error(refusal)))
            }
            Err(Failure { refusal: Some(it), .. }) if is_too_new(&signed.command.action, &it) => {
                Box::pin(self.answer_too_new(&signed.command, it)).await.map(Forwarded::Receipt)
            }
            Err(Failure { refusal, in_doubt: false }) => Err(self.error(refusal).into_refusal()),
        }
    }

    /// A command that is too new runs if its ledger activates a version in time. So its sender is
    /// told to resend it, until the ledger says that it has expired.
    async fn answer_too_new(
        &self,
        command: &Command,
        refusal: Refusal,
    ) -> Result<Receipt, Refusal> {
        if self.now().await.is_ok_and(|now| now > command.deadline)
            && let Some(_turn) = self.inquiry().await
            && let Some(receipt) = self.signed_receipt(command).await
        {
            return Ok(receipt);
        }
        Err(match refusal {
            Refusal::NotActivated { .. } => refusal,
            unreadable => Refusal::unavailable(self.error(Some(unreadable))),
        })
    }

    /// The command is boxed because an `async fn` keeps room for every copy of its arguments.
    async fn settle(
        &self,
        signed: Box<Signed>,
        holder: Holder<'_>,
        turn: Turn<'_>,
    ) -> Result<Receipt> {
        self.0.unsent.begin(&signed.command);
        let signers = self.0.signers.as_ref().inspect(|it| self.prepare_signers(it));
        let (request, signed) = encode_submission(signed, signers.map(|_| Encoding::Borsh));
        let mut answer = self.send(&signed.command, request, holder, Some(turn)).await;
        if let Some(signers) = signers {
            answer = Box::pin(self.check_answer(signers, &signed, holder, answer)).await;
        } else if let Err(Failure { refusal: Some(refusal), in_doubt }) = &mut answer {
            // The caller still has the bytes.
            *in_doubt |=
                matches!(holder, Holder::Caller) && is_too_new(&signed.command.action, refusal);
        }
        self.conclude(signed, holder, answer.map(|it| *it))
    }

    fn conclude(
        &self,
        signed: Box<Signed>,
        holder: Holder<'_>,
        answer: Result<Response, Failure>,
    ) -> Result<Receipt> {
        let unsent = &self.0.unsent;
        if let Ok(Response::Receipt(Receipt { outcome: Err(refusal), .. }))
        | Err(Failure { refusal: Some(refusal), .. }) = &answer
            && (is_out_of_time(refusal) || *refusal == Refusal::OutcomeForgotten)
        {
            // A command that was late by this clock too says nothing against it. Every later one would
            // wait while it was read again, and in overload that would never end.
            let clock = self.redialer().clock();
            let was_late = clock.now().is_some_and(|now| now > signed.command.deadline);
            if !(was_late && *refusal == Refusal::DeadlinePassed) {
                clock.doubt();
                self.0.timeline.forget();
            }
        }
        if let Err(Failure { refusal: Some(Refusal::NotActivated { .. }), .. }) = &answer {
            // A backup may be of an earlier version.
            self.0.timeline.forget();
        }
        if signed.command.action.is_report() {
            self.0.last_seen.follow(answer.as_ref().ok());
        }
        let cause = match answer {
            Ok(Response::Receipt(Receipt { outcome: Err(Refusal::OutcomeForgotten), .. }))
            | Err(Failure { refusal: Some(Refusal::OutcomeForgotten), .. }) => {
                Refusal::OutcomeForgotten.to_string()
            }
            Ok(Response::Receipt(Receipt { outcome: Err(Refusal::DeadlineTooFar { .. }), .. }))
                if signed.command.is_saved() =>
            {
                "its signer has no slot for a saved command, so it has not run yet; submit it again \
                 later, at worst in its last minute"
                    .to_owned()
            }
            Ok(Response::Receipt(receipt)) => {
                unsent.forget(&signed.command);
                return if receipt.is_of_shed() {
                    Err(Refusal::Overloaded.into())
                } else {
                    Ok(receipt)
                };
            }
            Ok(_) => Error::Protocol { expected: "a receipt" }.to_string(),
            Err(Failure { refusal, in_doubt: true }) => self.error(refusal).to_string(),
            Err(Failure { refusal, in_doubt: false }) => {
                let others = match holder {
                    Holder::ThisCall(_) => unsent.forget(&signed.command),
                    _ => unsent.left_nothing(&signed.command),
                };
                let is_final = self.is_final(refusal.as_ref(), holder, others);
                let error = self.error(refusal);
                return Err(match is_final {
                    true => error,
                    false => Error::Unknown { signed, cause: error.to_string() },
                });
            }
        };
        unsent.doubt(&signed.command);
        Err(Error::Unknown { signed, cause })
    }

    /// Puts what a replica has signed in place of a gateway's `answer`.
    async fn check_answer(
        &self,
        signers: &Signers,
        signed: &Signed,
        holder: Holder<'_>,
        answer: Result<Box<Response>, Failure>,
    ) -> Result<Box<Response>, Failure> {
        let said = match answer.as_deref() {
            Ok(Response::SignedAnswer(it)) => {
                match self.verified_receipt(signers, &signed.command, it).await {
                    Ok(receipt) => return Ok(Response::Receipt(receipt).into()),
                    Err(error) => Refusal::invalid(error),
                }
            }
            Ok(Response::Receipt(Receipt { outcome: Err(refusal), .. })) => refusal.clone(),
            Ok(_) => Refusal::invalid("that it ran"),
            // The remedy is more signatures on the same command, which still runs only once.
            Err(Failure { refusal: Some(Refusal::QuorumShort { .. }), .. })
                if signed.command.action.operation().is_some() =>
            {
                return answer;
            }
            Err(Failure { refusal: Some(it), in_doubt: false }) if !is_inadmissible(signed) => {
                it.clone()
            }
            Err(_) => return answer,
        };
        self.confirm(signed, holder, said).await
    }

    /// The answer that a replica gives in place of a gateway's `refusal`.
    async fn confirm(
        &self,
        signed: &Signed,
        holder: Holder<'_>,
        refusal: Refusal,
    ) -> Result<Box<Response>, Failure> {
        // A caller that resends its own exits must hear of their shedding at once.
        let (action, options) = (&signed.command.action, &self.0.options);
        let is_given_up = action.opens_risk()
            || (options.resend_when_overloaded && matches!(action, Action::Trade { .. }));
        if (refusal == Refusal::Overloaded && is_given_up) || is_too_new(action, &refusal) {
            let key = holder.key().filter(|_| refusal == Refusal::Overloaded);
            return self.outwait_copies(&signed.command, key, refusal).await;
        }
        // No replica can vouch for these: the gateway still has the bytes, and their time is not up.
        if matches!(refusal, Refusal::Overloaded | Refusal::DeadlineTooFar { .. }) {
            return Err(Failure { refusal: Some(refusal), in_doubt: true });
        }
        if let Some(turn) = self.inquiry().await {
            if let Some(receipt) = self.signed_receipt(&signed.command).await {
                return Ok(Response::Receipt(receipt).into());
            }
            if let Some(direct) = &self.0.direct
                && let Some(answer) = direct.second_opinion(signed).await
            {
                return match answer {
                    Err(Failure { refusal: Some(it), .. }) if is_too_new(action, &it) => {
                        drop(turn);
                        self.outwait_copies(&signed.command, None, it).await
                    }
                    answer => answer,
                };
            }
        }
        let cause = format_args!("no replica confirms what the gateway says: {refusal}");
        Err(Failure { refusal: Some(Refusal::invalid(cause)), in_doubt: true })
    }

    /// Holds back a `refusal` of one copy until a replica signs that the gateway's cannot run either.
    async fn outwait_copies(
        &self,
        command: &Command,
        key: Option<&SecretKey>,
        refusal: Refusal,
    ) -> Result<Box<Response>, Failure> {
        match self.fate_of_shed(command, key).await {
            Some(Fate::NeverRuns) => Err(Failure { refusal: Some(refusal), in_doubt: false }),
            Some(Fate::Decided(receipt)) => Ok(Response::Receipt(receipt).into()),
            None => Err(Failure { refusal: Some(refusal), in_doubt: true }),
        }
    }

    /// The replicas' final answer to the same bytes, which those of any version can give.
    async fn second_opinion(&self, signed: &Signed) -> Option<Result<Box<Response>, Failure>> {
        timeout(CONFIRMATION_TIME_MAX, self.connection()).await.ok()?;
        let (request, _) = encode_submission(signed.clone().into(), None);
        match self.send(&signed.command, request, Holder::Caller, None).await {
            Err(Failure { refusal, .. }) if refusal.as_ref().is_none_or(Refusal::is_retryable) => {
                None
            }
            answer => Some(answer),
        }
    }

    /// Whether a command will never run, given that one call's copies entered no log.
    fn is_final(&self, refusal: Option<&Refusal>, holder: Holder<'_>, others: OtherCopies) -> bool {
        match refusal {
            // These same bytes come within range as time passes, and a gateway may have kept them.
            Some(Refusal::DeadlineTooFar { .. }) => {
                matches!(holder, Holder::ThisCall(_)) && !self.uses_gateway()
            }
            // The remedy is more signatures on the same command, which still runs only once.
            Some(Refusal::QuorumShort { .. }) => others != OtherCopies::MayHaveRun,
            // One gateway may refuse a saved command that another has passed on.
            Some(refusal) if !refusal.is_retryable() && !self.uses_gateway() => {
                others != OtherCopies::MayHaveRun
            }
            _ => others == OtherCopies::None,
        }
    }

    async fn send(
        &self,
        command: &Command,
        request: Vec<u8>,
        holder: Holder<'_>,
        turn: Option<Turn<'_>>,
    ) -> Result<Box<Response>, Failure> {
        let outbox = &self.0.lines.outbox;
        outbox.drop_expired(|| self.redialer().clock().now());
        // A stranger resends its own commands in order, and could fill the memory by hanging up.
        let stays = !holder.is_stranger() || self.uses_gateway();
        let (entry, mut refusal) =
            (Entry::new(command, request.into(), stays, holder.is_stranger()), None);
        let place = match turn {
            Some(turn) => {
                turn.pass(entry).await.ok_or(Failure { refusal: None, in_doubt: false })?
            }
            None => outbox.join(entry),
        };
        let answer = {
            let sending = pin!(self.keep_sending(command, &place, holder, &mut refusal));
            timeout(self.0.options.patience, sending).await.ok().flatten()
        };
        answer
            .inspect(|_| place.settled())
            .ok_or_else(|| Failure { refusal, in_doubt: place.leave() })
    }

    /// What became of the copies of an order that is not sent again. If none ran, it counts as shed.
    async fn answer_overtaken(
        &self,
        order: &Command,
        place: &Place,
        refusal: &mut Option<Refusal>,
    ) -> Option<Response> {
        if let Some(_turn) = self.inquiry().await
            && let Some(receipt) = self.signed_receipt(order).await
        {
            return Some(Response::Receipt(receipt));
        }
        if let Fate::Decided(receipt) = self.fate_of_shed(order, None).await? {
            return Some(Response::Receipt(receipt));
        }
        place.settled();
        *refusal = Some(Refusal::Overloaded);
        None
    }

    /// Repeats a command until it is answered or refused for good, and keeps the `last` refusal.
    /// A shed order is repeated only if there is no other way to learn what an earlier copy did.
    async fn keep_sending(
        &self,
        command: &Command,
        place: &Place,
        holder: Holder<'_>,
        last: &mut Option<Refusal>,
    ) -> Option<Box<Response>> {
        let insists = self.0.options.resend_when_overloaded && !command.action.opens_risk();
        let (mut backoff, mut is_shed) = (Backoff::default(), false);
        loop {
            let connection = self.connection().await;
            // A shed command has lost its place, so another copy would run behind later commands.
            if is_shed
                && (place.is_followed_by_cancel() || holder.is_stranger() && place.is_followed())
            {
                return None;
            }
            let Some(answer) = place.send(&connection) else {
                match place.is_overtaken() {
                    true => {
                        let answer = Box::pin(self.answer_overtaken(command, place, last));
                        return answer.await.map(Box::new);
                    }
                    false => continue,
                }
            };
            is_shed = false;
            let tests_gateway = self.uses_gateway() && self.has_time(command);
            let Ok(response) = answer.await else { continue };
            let refusal = match *response {
                Response::Refused(refusal) => last.insert(refusal),
                _ => {
                    if tests_gateway {
                        leave_if_nothing_runs(&connection, place, &response);
                    }
                    return Some(response);
                }
            };
            // A leader that is deposed with a command in its log refuses it in these same words.
            if self.redialer().reroute(&connection, refusal) {
                // Later commands may still wait there. On the next connection all start again in order.
                connection.close();
                continue;
            }
            place.refused();
            is_shed = *refusal == Refusal::Overloaded;
            if !is_shed || !(insists || place.may_have_run()) {
                return None;
            }
            match Box::pin(self.await_earlier_copies(command, holder.key())).await {
                Some(Fate::NeverRuns) => {
                    place.settled();
                    return None;
                }
                Some(Fate::Decided(receipt)) => return Some(Response::Receipt(receipt).into()),
                None => {}
            }
            Box::pin(self.pause(&mut backoff)).await;
        }
    }
}
