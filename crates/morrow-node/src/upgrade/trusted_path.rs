//! Decides whether an unprivileged user could have replaced a file.

use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

const ROOT_USER_ID: u32 = 0;
/// With an access control list, the group bits hold its mask, and so cover every named user.
const GROUP_OR_OTHER_WRITE_BITS: u32 = 0o022;
const STICKY_BIT: u32 = 0o1000;

/// The owner of the running binary, who can already replace the validator.
static INSTALLER_USER_ID: LazyLock<u32> = LazyLock::new(|| {
    // Unlike the path that it names, this link still works after the file was replaced.
    let path = match cfg!(target_os = "linux") {
        true => Ok(PathBuf::from("/proc/self/exe")),
        false => std::env::current_exe(),
    };
    (path.and_then(fs::metadata)).map_or(ROOT_USER_ID, |metadata| metadata.uid())
});

/// A reason not to execute a file.
#[derive(Debug, thiserror::Error)]
pub enum PathError {
    #[error(transparent)]
    Unreadable(#[from] io::Error),
    #[error("{} belongs to user {user_id}, expected root or the owner of the running binary", .path.display())]
    ForeignOwner { path: PathBuf, user_id: u32 },
    #[error("{} has mode {mode:04o}, expected no write access for its group and other users", .path.display())]
    Writable { path: PathBuf, mode: u32 },
}

/// Checks the file at the absolute `path`, and every directory and link that leads to it. Only a
/// trusted user can then alter any of them, so the result still holds when the file is executed.
pub fn check_trusted_path(path: &Path) -> Result<(), PathError> {
    // This fails on a cycle of links, which `check_entry` would follow for ever.
    fs::metadata(path)?;
    check_entry(path, *INSTALLER_USER_ID).map(drop)
}

/// Checks `path` after its ancestors. Returns the mode of the file or directory that it resolves to.
fn check_entry(path: &Path, installer_user_id: u32) -> Result<u32, PathError> {
    let parent = path.parent().unwrap_or(path);
    let parent_mode = match path.parent() {
        Some(parent) => check_entry(parent, installer_user_id)?,
        None => 0,
    };
    // A trailing separator would make this call follow a link.
    let path = PathBuf::from_iter(path.components());
    let metadata = fs::symlink_metadata(&path)?;
    let (user_id, mode) = (metadata.uid(), metadata.mode() & 0o7777);
    if user_id != ROOT_USER_ID && user_id != installer_user_id {
        return Err(PathError::ForeignOwner { path, user_id });
    }
    // In a sticky directory, such as /tmp, nobody can replace another user's subdirectory. But
    // anyone may be able to create a hard link to another user's file.
    if parent_mode & GROUP_OR_OTHER_WRITE_BITS != 0 && !metadata.is_dir() {
        let (path, mode) = (parent.to_owned(), parent_mode);
        return Err(PathError::Writable { path, mode });
    }
    if metadata.is_symlink() {
        return check_entry(&parent.join(fs::read_link(&path)?), installer_user_id);
    }
    if mode & GROUP_OR_OTHER_WRITE_BITS != 0 && !(metadata.is_dir() && mode & STICKY_BIT != 0) {
        return Err(PathError::Writable { path, mode });
    }
    Ok(mode)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use super::*;

    fn set_mode(path: &Path, mode: u32) {
        fs::set_permissions(path, fs::Permissions::from_mode(mode)).unwrap();
    }

    /// Creates `outer/inner/binary`, and `link`, which leads to it through `links/inner`.
    fn create_tree() -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        fs::create_dir_all(root.join("outer/inner")).unwrap();
        fs::create_dir(root.join("links")).unwrap();
        fs::write(root.join("outer/inner/binary"), "").unwrap();
        symlink("../outer/inner/", root.join("links/inner")).unwrap();
        symlink("links/inner/binary", root.join("link")).unwrap();
        for name in ["", "links", "outer", "outer/inner", "outer/inner/binary"] {
            set_mode(&root.join(name), 0o755);
        }
        directory
    }

    #[test]
    fn write_access_anywhere_on_the_way_to_the_file_is_refused() {
        for (name, mode, is_accepted) in [
            ("outer", 0o755, true),
            ("outer", 0o1777, true),
            ("outer", 0o775, false),
            ("outer/inner", 0o757, false),
            ("outer/inner", 0o1777, false),
            ("outer/inner/binary", 0o775, false),
            ("outer/inner/binary", 0o1757, false),
            ("links", 0o777, false),
            ("links", 0o1777, false),
        ] {
            let directory = create_tree();
            set_mode(&directory.path().join(name), mode);
            match check_trusted_path(&directory.path().join("link")) {
                Ok(()) => assert!(is_accepted, "{name} {mode:o}"),
                Err(PathError::Writable { .. }) => assert!(!is_accepted, "{name} {mode:o}"),
                Err(error) => panic!("{name} {mode:o}: {error}"),
            }
        }
    }

    #[test]
    fn directory_of_another_user_is_refused_unless_that_user_owns_the_running_binary() {
        let directory = create_tree();
        let (outer, link) = (
            directory.path().join("outer"),
            directory.path().join("link"),
        );
        if rustix::process::geteuid().is_root() {
            chown(&outer, Some(1234), None).unwrap();
        }
        let result = check_entry(&link, ROOT_USER_ID);
        assert!(matches!(result, Err(PathError::ForeignOwner { .. })));
        check_entry(&link, outer.metadata().unwrap().uid()).unwrap();
    }

    #[test]
    fn cycle_of_links_is_an_error() {
        let directory = create_tree();
        let path = directory.path().join("cycle");
        symlink("cycle", &path).unwrap();
        let result = check_trusted_path(&path);
        assert!(matches!(result, Err(PathError::Unreadable(_))));
    }
}
