//! Makes statements of backing amid the faults. Any may fail to be made, and none may raise a false alarm.

use backing::Verdict;
use certified::Fault;
use client::{Client, Error};
use host::Host;
use wire::stream::Selection;

use super::{Stage, dawdle};

pub(crate) async fn verifier(host: Host, stage: Stage) {
    let (random, logbook) = (host.random.clone(), &stage.logbook);
    let client = Client::new(host, stage.deployment.clone()).followers();
    let false_alarms = [Fault::WrongRoot, Fault::Incomplete, Fault::malformed("")];
    loop {
        dawdle(&random, 500).await;
        let records = if random.one_in(4) { Selection::None } else { Selection::All };
        match backing::check(&client, records).await.map(|it| it.report) {
            Ok(report) if report.verdict == Verdict::Unbacked => {
                logbook.fail(format_args!("a statement shows unbacked credit: {report:?}"));
            }
            Ok(report) => logbook.count(&format!("statements {:?}", report.verdict)),
            Err(Error::Unproven { cause, .. })
                if false_alarms.iter().any(|it| cause.starts_with(&it.to_string())) =>
            {
                logbook.fail(format_args!("an honest statement was refused: {cause}"));
            }
            Err(error) => logbook.count(&format!("statements not made, {}", error.code())),
        }
    }
}
