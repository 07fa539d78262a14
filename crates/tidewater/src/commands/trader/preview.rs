//! What `--preview` prints.

use client::Trader;
use wire::*;

use super::show::{MARGIN, margin_cells, positions, seizures};
use super::{Labels, next_report};
use crate::failure::Outcome;
use crate::output::{Output, table};

/// Prints what an action would do. If it would be refused, so is the command, in the same words.
pub async fn preview(trader: &Trader, action: Action, output: Output) -> Outcome {
    // Only JSON shows the orders and claims.
    let read_once = || async {
        let action = action.clone();
        if output.json { trader.preview(action).await } else { trader.preview_part(action).await }
    };
    let read = async {
        let first = read_once().await?;
        let may_pay = matches!(action, Action::PayDebt { .. } | Action::ReleaseWithLimits { .. });
        let lacks_report = may_pay && first.refusal == Some(Refusal::PricesStale);
        if lacks_report && next_report::comes(trader, &action).await {
            read_once().await
        } else {
            Ok(first)
        }
    };
    let (preview, labels) = tokio::join!(read, Labels::read(trader.client()));
    let preview = &preview?;
    let (before, after) =
        (margin_cells(&preview.before.margin), margin_cells(&preview.after.margin));
    let rows = MARGIN
        .iter()
        .zip(before)
        .zip(after)
        .map(|((name, before), after)| [name.to_lowercase(), before, after]);
    let mut sections = vec!["Nothing was sent. This is what would happen:".to_owned()];
    sections.push(table(["MARGIN", "NOW", "AFTER"], rows));
    sections.extend(positions(&preview.after.positions, &labels));
    let refusal = match &preview.done {
        Some(Done::Traded { results }) => results.iter().find_map(|result| match result {
            InstructionResult::Refused { refusal } => Some(refusal),
            _ => None,
        }),
        Some(Done::Released { lien, amount, seizures: seized }) => {
            sections.push(format!("{amount} of lien {lien} would be released."));
            sections.extend(seizures(
                "This would be seized first, for what you owe:",
                seized,
                &labels,
            ));
            None
        }
        Some(Done::DebtPaid { seizure, owed }) => {
            let heading = format!("This would be seized, and you would then owe ${owed}:");
            sections.extend(seizures(&heading, &[*seizure], &labels));
            None
        }
        _ => preview.refusal.as_ref(),
    };
    output.show(preview, sections.join("\n\n"))?;
    refusal.map_or(Ok(()), |refusal| Err(refusal.clone().into()))
}
