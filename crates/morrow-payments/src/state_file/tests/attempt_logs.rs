//! What a service's attempt log leaves to the other processes of its state file.

use super::*;
use crate::run::{Pass, PassInput};

/// A service that has sent the reference `a` while another process had the write lock.
struct Service {
    fixture: Fixture,
    state_file: StateFile,
}

impl Service {
    async fn start() -> Self {
        let fixture = Fixture::load(4);
        let state_file = fixture.open_state_file().unwrap();
        state_file.start_service(false, None).await.unwrap();
        state_file.execute(Engine::add_service_mark).await.unwrap();
        let service = Self {
            fixture,
            state_file,
        };
        let writer = rusqlite::Connection::open(&service.fixture.path).unwrap();
        writer.execute_batch("BEGIN IMMEDIATE").unwrap();
        service.record_attempt("a").await.unwrap();
        service
    }

    async fn record_attempt(&self, reference: &str) -> Result<()> {
        let input = PassInput {
            pass: Pass::Send,
            orders: [create_order(reference, 1)].into(),
            indexes: vec![0],
            returns_receipts: false,
            policy: None,
            file_guard: None,
            max_attempt_count: None,
        };
        input.run_pass(&self.state_file).await.map(drop)
    }

    /// Returns the files that a kill would leave now.
    fn copy_files(&self) -> Fixture {
        let copy = Fixture::load(4);
        fs::remove_file(&copy.path).unwrap();
        // A commit between the two copies could delete a segment that the first one marks.
        let writer = rusqlite::Connection::open(&self.fixture.path).unwrap();
        writer.execute_batch("BEGIN IMMEDIATE").unwrap();
        (rusqlite::Connection::open(&self.fixture.path).unwrap())
            .execute("VACUUM INTO ?", [copy.path.to_str()])
            .unwrap();
        for path in list_segments(&self.fixture) {
            fs::copy(&path, copy.path.with_file_name(path.file_name().unwrap())).unwrap();
        }
        copy
    }
}

fn list_segments(fixture: &Fixture) -> Vec<PathBuf> {
    let entries = fs::read_dir(fixture.directory.path()).unwrap();
    let paths = entries.map(|it| it.unwrap().path());
    Vec::from_iter(paths.filter(|it| it.to_str().unwrap().contains("-attempts-")))
}

async fn list_attempts(state_file: &StateFile) -> Vec<String> {
    let references = state_file.remove_expired_attempts().await.unwrap();
    Vec::from_iter(references.iter().map(|it| it.as_str().to_owned()))
}

async fn has_unrecorded_attempts(state_file: &StateFile) -> bool {
    let omissions = state_file.get_omissions().await.unwrap();
    omissions.has_unrecorded_attempts
}

#[tokio::test]
async fn attempt_outlasts_a_kill_and_a_clean_stop_and_its_log_is_deleted() {
    let service = Service::start().await;
    let killed = service.copy_files();
    drop(service.state_file);
    assert!(list_segments(&service.fixture).is_empty());
    for fixture in [killed, service.fixture] {
        let state_file = fixture.open_state_file().unwrap();
        assert_eq!(list_attempts(&state_file).await, ["a"]);
        assert!(!has_unrecorded_attempts(&state_file).await);
        assert!(list_segments(&fixture).is_empty());
    }
}

#[tokio::test]
async fn command_imports_the_attempts_of_a_running_service() {
    let service = Service::start().await;
    let command = service.fixture.open_state_file().unwrap();
    service.record_attempt("b").await.unwrap();
    command.import_attempts().await.unwrap();
    assert_eq!(list_attempts(&command).await, ["a", "b"]);
    assert!(!has_unrecorded_attempts(&command).await);
}

#[tokio::test]
async fn attempts_of_a_deleted_segment_are_in_the_state_file() {
    let service = Service::start().await;
    let first_path = list_segments(&service.fixture).remove(0);
    while first_path.exists() {
        service.state_file.get_next_height().await.unwrap();
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    service.record_attempt("b").await.unwrap();
    let killed = service.copy_files();
    let state_file = killed.open_state_file().unwrap();
    assert_eq!(list_attempts(&state_file).await, ["a", "b"]);
    assert!(!has_unrecorded_attempts(&state_file).await);
}

#[tokio::test]
async fn missing_or_damaged_log_prevents_a_switch_of_the_network() {
    let service = Service::start().await;
    for is_missing in [false, true] {
        let mut killed = service.copy_files();
        for path in list_segments(&killed) {
            let mut bytes = fs::read(&path).unwrap();
            bytes.push(0);
            match is_missing {
                true => fs::remove_file(path).unwrap(),
                false => fs::write(path, bytes).unwrap(),
            }
        }
        assert!(has_unrecorded_attempts(&killed.open_state_file().unwrap()).await);
        let previous_id = std::mem::replace(&mut killed.network.id, Digest([2; 32]));
        let state_file = killed.open_state_file().unwrap();
        let error = state_file.switch_network(previous_id, false).await;
        let message = format!("{:#}", error.unwrap_err());
        assert!(
            message.contains("--ignore-unrecorded-attempts"),
            "{message}"
        );
        state_file.switch_network(previous_id, true).await.unwrap();
    }
}

#[tokio::test]
async fn attempt_of_a_killed_service_conflicts_on_the_next_network() {
    let mut killed = Service::start().await.copy_files();
    let previous_id = std::mem::replace(&mut killed.network.id, Digest([2; 32]));
    let state_file = killed.open_state_file().unwrap();
    state_file.switch_network(previous_id, false).await.unwrap();
    assert!(matches!(
        decide_order(&state_file, &create_order("a", 1)).await,
        Decision::Refused {
            refusal: Refusal::UnknownOnOtherNetwork(_),
            ..
        }
    ));
}

#[tokio::test]
async fn backup_from_before_a_service_imports_its_surviving_log() {
    let killed = Service::start().await.copy_files();
    let earlier = Fixture::load(4);
    drop(earlier.open_state_file().unwrap());
    fs::copy(&earlier.path, &killed.path).unwrap();
    assert_eq!(
        list_attempts(&killed.open_state_file().unwrap()).await,
        ["a"]
    );
    assert!(list_segments(&killed).is_empty());
}

#[tokio::test]
async fn segments_after_a_deleted_one_are_imported() {
    let killed = Service::start().await.copy_files();
    for path in list_segments(&killed) {
        let (prefix, number) = path.to_str().unwrap().rsplit_once('-').unwrap();
        fs::rename(&path, format!("{prefix}-100{number}")).unwrap();
    }
    let state_file = killed.open_state_file().unwrap();
    assert_eq!(list_attempts(&state_file).await, ["a"]);
    assert!(has_unrecorded_attempts(&state_file).await);
}

#[tokio::test]
async fn log_of_another_key_is_not_imported() {
    let mut killed = Service::start().await.copy_files();
    fs::remove_file(&killed.path).unwrap();
    killed.key = SigningKey::from_seed([1; 32]);
    assert!(
        list_attempts(&killed.open_state_file().unwrap())
            .await
            .is_empty()
    );
}
