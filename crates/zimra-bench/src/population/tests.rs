use zimra_protocol::ConversationKey;

use super::*;

fn build_population(text: &str) -> Population {
    let scenario = Scenario::parse(text, &[]).unwrap();
    let schedule = scenario.build_cluster_config().unwrap().build_schedule().unwrap();
    Population::new(&scenario, &schedule).unwrap()
}

fn sample_accounts(population: &Population) -> Vec<AccountKey> {
    let mut random = random::create_rng(1, "test");
    (0..4000).map(|_| population.sample_account(None, &mut random)).collect()
}

#[track_caller]
fn assert_mean(values: impl Iterator<Item = f64>, expected: f64) {
    let values: Vec<_> = values.collect();
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    assert!((mean / expected - 1.0).abs() < 0.1, "the mean is {mean}, expected {expected}");
}

#[test]
fn scale_multiplies_accounts_and_sessions_but_not_regions() {
    let population = build_population(
        "[population.regions.lagos]
         location = { latitude = 6.5, longitude = 3.4 }
         cell_count = 20
         account_count = 1000
         session_count = 100",
    );
    assert_eq!(population.get_all_accounts(), 0..401_000);
    assert_eq!(population.cells.iter().map(|cell| cell.session_count).sum::<u32>(), 30_100);
    assert_eq!(population.cells.iter().filter(|cell| cell.region.is_some()).count(), 20);
}

#[test]
fn follows_and_posts_have_the_default_distributions() {
    let population = &build_population("scale = 1");
    let accounts = sample_accounts(population);
    assert_mean(accounts.iter().map(|it| population.list_following(*it).len() as f64), 75.0);
    assert_mean(accounts.iter().map(|it| population.count_posts(*it).into()), 3.0);
    let is_local = accounts.iter().flat_map(|account| {
        let following = population.list_following(*account).into_iter();
        following.map(|author| f64::from(get_city(author.cell) == get_city(account.cell)))
    });
    assert_mean(is_local, 0.5);
}

#[test]
fn all_members_agree_on_their_conversations() {
    let population = &build_population("");
    let mut memberships = Vec::new();
    for account in sample_accounts(population) {
        for conversation in population.list_conversations(account) {
            assert!(conversation.members.contains(&account));
            assert_eq!(conversation.members[0].cell, conversation.key.get_home_cell());
            for member in &conversation.members {
                assert!(population.list_conversations(*member).contains(&conversation));
            }
            memberships.push((account, conversation));
        }
    }
    assert_mean(memberships.iter().map(|(account, it)| it.is_local(*account).into()), 0.7);
    // A group is drawn once per member, so its reciprocal size is the unbiased sample.
    let groups =
        memberships.iter().filter(|(_, it)| matches!(it.key, ConversationKey::Group { .. }));
    assert_mean(groups.map(|(_, group)| 1.0 / group.members.len() as f64), 1.0 / 8.0);
}

#[test]
fn region_can_follow_mostly_outside_accounts_that_it_outnumbers() {
    let text = "scale = 0.00005
        [population.regions.busy]
        location = { latitude = 6.9, longitude = 4.5 }
        cell_count = 4
        account_count = 40_000";
    for (share, expected_percents) in [(0.0, 0..10), (0.8, 75..85)] {
        let scenario =
            Scenario::parse(&format!("{text}\noutside_follow_share = {share}"), &[]).unwrap();
        let schedule = scenario.build_cluster_config().unwrap().build_schedule().unwrap();
        let population = Population::new(&scenario, &schedule).unwrap();
        let cell = population.cells.iter().find(|cell| cell.region.is_some()).unwrap().id;
        let authors =
            (0..200).flat_map(|index| population.list_following(AccountKey { cell, index }));
        let (outside, inside): (Vec<_>, Vec<_>) =
            authors.partition(|it| population.find_region(it.cell).is_none());
        let percent = 100 * outside.len() / (outside.len() + inside.len());
        assert!(expected_percents.contains(&percent), "{percent}% at share {share}");
    }
}

fn load_scenario(name: &str) -> (Schedule, Population) {
    let path = format!("{}/../../scenarios/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let scenario = Scenario::load(path.as_ref(), &[]).unwrap();
    let schedule = scenario.build_cluster_config().unwrap().build_schedule().unwrap();
    let population = Population::new(&scenario, &schedule).unwrap();
    (schedule, population)
}

/// A region that straddled two headings would load twice as many satellites half as much.
#[test]
fn regions_of_shipped_scenarios_have_northbound_owners() {
    for name in ["busy_failover", "handoff_sweep", "busiest_satellite", "overload", "deep_history"]
    {
        let (schedule, population) = load_scenario(name);
        for cell in population.cells.iter().filter(|cell| cell.region.is_some()) {
            assert_eq!(schedule.get_heading(cell.id), zimra_orbit::Heading::Northbound, "{name}");
        }
    }
}

#[test]
fn median_route_of_the_far_fan_out_takes_80_to_150_ms() {
    let (schedule, population) = load_scenario("far_fanout");
    let celebrity = &population.dedicated.celebrities[0];
    for time in (3..20).map(|index| zimra_protocol::Timestamp(index * 30_000_000)) {
        let get_owner = |cell| schedule.get_tenure(cell, time).owner;
        let routes =
            schedule.compute_routes(get_owner(celebrity.author.cell), time, &Default::default());
        let mut delays_ms: Vec<_> = (celebrity.followers.iter())
            .map(|block| routes.get_delay(get_owner(block.cell)).unwrap().as_millis())
            .collect();
        delays_ms.sort_unstable();
        assert!((80..=150).contains(&delays_ms[delays_ms.len() / 2]), "{delays_ms:?}");
    }
}
