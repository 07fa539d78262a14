//! On a collateral ledger, keys and connections that hold nothing have one small share between them.

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use wire::*;

use crate::rig::{ASSET, DAY, STEP, keys, millis, quiet_trader, send, simulate};

#[test]
fn a_flood_under_many_keys_delays_no_lock_of_an_owner_or_its_keeper() {
    simulate(async |rig, _| {
        let (owner, keeper) = (quiet_trader(), keys("keeper", 1).remove(0));
        let (asset, amount, life) = (ASSET, Amount::whole(10), DAY);
        let terms = KeeperTerms { key: keeper.public(), budget: amount, life, lien_life_max: life };
        let approval = Action::ApproveKeeper { asset, terms: Some(terms) };
        rig.home.execute(&owner, approval).await.unwrap();
        // The flood is then 0.8 s of work.
        rig.home_machines.iter().for_each(|it| it.set_step_time(2 * STEP));
        // All share one connection, as they do behind a gateway.
        let (lock, strangers) = (Action::Lock { asset, amount, life }, keys("stranger", 40_000));
        let flood = join_all(strangers.iter().map(|key| rig.home.sign(key, lock.clone()))).await;
        let flood = flood.into_iter().map(Result::unwrap).collect();
        send(rig.home.connection().await, flood, millis(0));
        sleep(millis(200)).await;
        let upkeep = Upkeep::Lock { asset, amount, life };
        let keep = Action::Keep { owner: owner.public(), upkeep };
        let own = std::iter::repeat_n((&owner, lock), 4);
        for (signer, action) in own.chain([(&keeper, keep)]) {
            let sent = Instant::now();
            rig.home.execute(signer, action).await.unwrap();
            assert!(sent.elapsed() <= millis(100), "{:?}", sent.elapsed());
        }
        let (sent, lock) = (Instant::now(), Action::Lock { asset, amount, life });
        rig.home.execute(&keys("unfunded", 1)[0], lock).await.unwrap_err();
        assert!(sent.elapsed() > millis(200), "the flood had ended: {:?}", sent.elapsed());
    });
}
