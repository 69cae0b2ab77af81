//! The reference size: 150 members, of which 49 are absent or cheat.

use rayon::prelude::*;

use super::complaints::sign_complaint;
use super::fixture::*;
use crate::dealing::{Dealing, draw_polynomial};
use crate::{Message, Stage, StepOptions};

#[test]
fn ceremony_of_150_survives_49_absent_or_cheating_members() {
    let (ceremony, mut message_set) = Ceremony::new(150);
    let (honest, absent) = (0..101, 101..115);
    ceremony.step_once(&mut message_set, honest.clone(), StepOptions::default());
    let honest_dealings = message_set.get_usable_dealings();
    let deal_with_degree = |dealer, count| {
        let dealing = Dealing::create(&ceremony.roster, to_index(dealer), &draw_polynomial(count));
        ceremony.sign_dealing(dealer, dealing)
    };
    let cheat = |member: usize| -> Vec<Message> {
        match member {
            115..122 => vec![ceremony.deal_with_offset(member, &[7], 1)],
            122..129 => vec![ceremony.deal_with_offset(member, &[7], -1)],
            129..135 => vec![deal_with_degree(member, [0, 100, 102][member % 3])],
            135..141 => vec![
                ceremony.deal_honestly(member),
                ceremony.deal_honestly(member),
            ],
            141..147 => {
                let dealer = to_index(member - 141);
                let key = ceremony.disclose_key(&message_set, member, &honest_dealings[&dealer]);
                vec![sign_complaint(
                    &ceremony,
                    member,
                    honest_dealings[&dealer],
                    key,
                )]
            }
            _ => vec![ceremony.deal_with_offset(member, &Vec::from_iter(absent.clone()), 1)],
        }
    };
    let messages: Vec<_> = (115..150).into_par_iter().flat_map(cheat).collect();
    messages.into_iter().for_each(|m| message_set.insert(m));

    ceremony.run_round(&mut message_set, honest.clone(), 0);
    let genesis = ceremony.assert_working_key(&message_set, honest.clone());
    assert_eq!(list_cheaters(&message_set), Vec::from_iter(115..150));
    assert_eq!(
        list_dealers(&message_set),
        Vec::from_iter(honest.chain(147..150))
    );

    ceremony.step_until_idle(&mut message_set, absent, StepOptions::default());
    assert_eq!(ceremony.assert_working_key(&message_set, 14..115), genesis);
    assert_eq!(list_cheaters(&message_set), Vec::from_iter(115..150));
    assert_eq!(message_set.get_progress(0).stage, Stage::Complete);
}
