//! The operators, who activate each newer version on each ledger at its own time, and again if a
//! restore undoes that. They begin before the replicas are all upgraded.

use host::Host;
use wire::{LedgerId, Operation, Version};

use super::office::send;
use super::user::User;
use super::{Stage, dawdle};

pub(crate) async fn activators(host: Host, stage: Stage) {
    let user = User::new(host, stage);
    user.stage.deployment.ledger_ids().for_each(|it| user.begin(activate(user.clone(), it)));
}

async fn activate(user: User, ledger: LedgerId) {
    dawdle(&user.random, 6_000).await;
    loop {
        let is_last_look = !user.stage.is_open();
        match user.ledger(ledger).versions().await.map(|it| Version::try_from(it.value.active + 1))
        {
            Ok(Err(_)) if is_last_look => return,
            Ok(Ok(version)) => {
                _ = send(user.clone(), ledger, Operation::Activate { version }).await
            }
            _ => {}
        }
        dawdle(&user.random, 500).await;
    }
}
