//! The calls to a PKCS#11 token, through a pool of sessions. Each of them can block without limit.

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use morrow_crypto::{PublicKey, Signature};
use morrow_node::read_secret_file;
use morrow_service::dependencies::Unavailable;

use super::uri::KeyUri;

const MIN_RESET_INTERVAL: Duration = Duration::from_secs(1);

pub struct Token {
    module: Pkcs11,
    uri: KeyUri,
    /// That of the first session, which every later one must find too.
    public_key: OnceLock<PublicKey>,
    pool: Mutex<Pool>,
    /// When the module was last initialized. A signature holds it shared, because `C_Finalize` must
    /// not overlap another call.
    initialized_at: RwLock<Instant>,
}

#[derive(Default)]
struct Pool {
    /// Each with the handle of the private key.
    idle_sessions: Vec<(Session, ObjectHandle)>,
    /// A few more attempts would lock the token.
    is_pin_refused: bool,
}

impl Token {
    /// Logs in, and returns the token with the public key.
    pub fn open(uri: KeyUri) -> Result<(Self, PublicKey)> {
        // A signature can outlast its request, and a token can hang, so nothing joins the signing threads.
        morrow_service::signals::skip_exit_handlers();
        let token = Self {
            module: Pkcs11::new(&uri.module_path)
                .with_context(|| format!("cannot load {}", uri.module_path.display()))?,
            uri,
            public_key: OnceLock::new(),
            pool: Mutex::default(),
            initialized_at: RwLock::new(Instant::now()),
        };
        let session = (token.initialize_module())
            .and_then(|()| token.take_session())
            // A retry must list the tokens again.
            .inspect_err(|_| drop(token.module.clone().finalize()))
            .map_err(classify_error)?;
        token.lock_pool().idle_sessions.push(session);
        let public_key = *token.public_key.get().expect("a session has read it");
        Ok((token, public_key))
    }

    pub fn sign_message(&self, message: &[u8]) -> Result<Signature> {
        let guard = self.initialized_at.read();
        let result = self.sign_in_session(message);
        drop(guard);
        result
            .inspect_err(|_| self.reset_module())
            .map_err(classify_error)
    }

    fn sign_in_session(&self, message: &[u8]) -> Result<Signature> {
        let (session, private_key) = self.take_session()?;
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        let result = session.sign(&mechanism, private_key, message);
        let sessions = &mut self.lock_pool().idle_sessions;
        // After a restart of the token, the other sessions are invalid too.
        let bytes = (result.inspect_err(|_| sessions.clear())).context("the token cannot sign")?;
        sessions.push((session, private_key));
        Ok(Signature(
            bytes[..]
                .try_into()
                .context("the token's key is not an Ed25519 key")?,
        ))
    }

    fn initialize_module(&self) -> Result<()> {
        match (self.module).initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            // A predecessor can be in the same token.
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => Ok(()),
            result => Ok(result?),
        }
    }

    /// Some modules find a token that has returned only when they are initialized. If this is skipped
    /// or fails, the next signature fails too, and repeats it.
    fn reset_module(&self) {
        if let Ok(mut initialized_at) = self.initialized_at.try_write()
            && initialized_at.elapsed() >= MIN_RESET_INTERVAL
        {
            self.lock_pool().idle_sessions.clear();
            let _ = self.module.clone().finalize();
            let _ = self.initialize_module();
            *initialized_at = Instant::now();
        }
    }

    fn lock_pool(&self) -> MutexGuard<'_, Pool> {
        self.pool.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn take_session(&self) -> Result<(Session, ObjectHandle)> {
        let (mut pool, label) = (self.lock_pool(), &self.uri.token_label);
        if let Some(session) = pool.idle_sessions.pop() {
            return Ok(session);
        }
        let describe_refusal =
            || format!("token {label:?} has refused the PIN; correct it and start again");
        ensure!(!pool.is_pin_refused, describe_refusal());
        let mut slots = self.module.get_slots_with_token()?;
        slots.retain(|slot| {
            (self.module.get_token_info(*slot)).is_ok_and(|info| self.uri.matches_token(&info))
        });
        let [slot] = slots[..] else {
            return Err(Unavailable::wrap_error(anyhow!(
                "{} tokens have the label {label:?} and the URI's model, manufacturer and serial, expected 1",
                slots.len()
            )));
        };
        let (session, pin) = (
            self.module.open_ro_session(slot)?,
            read_secret_file(&self.uri.pin_path)?,
        );
        let pin = str::from_utf8(&pin)?
            .trim_start_matches('\u{feff}')
            .trim_end_matches(['\r', '\n']);
        match session.login(UserType::User, Some(&pin.into())) {
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => {
                pool.is_pin_refused = true;
                bail!(describe_refusal());
            }
            result => result?,
        }
        let private_key = self.find_key(&session, ObjectClass::PRIVATE_KEY)?;
        check_key_origin(&session, private_key)?;
        let public_key = self.read_public_key(&session)?;
        let expected = *self.public_key.get_or_init(|| public_key);
        ensure!(
            public_key == expected,
            "the token has the key {public_key}, expected {expected}"
        );
        Ok((session, private_key))
    }

    fn find_key(&self, session: &Session, class: ObjectClass) -> Result<ObjectHandle> {
        let mut template = vec![
            Attribute::Class(class),
            Attribute::KeyType(KeyType::EC_EDWARDS),
        ];
        template.extend(self.uri.object_label.clone().map(Attribute::Label));
        template.extend(self.uri.object_id.clone().map(Attribute::Id));
        match &session.find_objects(&template)?[..] {
            [handle] => Ok(*handle),
            handles => bail!(
                "the URI matches {} Edwards keys of class {class}, expected 1",
                handles.len()
            ),
        }
    }

    fn read_public_key(&self, session: &Session) -> Result<PublicKey> {
        let handle = self.find_key(session, ObjectClass::PUBLIC_KEY)?;
        // Tokens return the point with or without a DER header. A first signature verifies the result.
        match &session.get_attributes(handle, &[AttributeType::EcPoint])?[..] {
            [Attribute::EcPoint(bytes)] if let Some(point) = bytes.last_chunk() => {
                Ok(PublicKey(*point))
            }
            _ => bail!("the token does not provide the public key"),
        }
    }
}

/// Fails unless the seed of `private_key` has never been outside the token, so that no key file has it.
fn check_key_origin(session: &Session, private_key: ObjectHandle) -> Result<()> {
    let types = [AttributeType::Local, AttributeType::NeverExtractable];
    let attributes = session.get_attributes(private_key, &types)?;
    for (expected, name) in [
        (Attribute::Local(true), "CKA_LOCAL"),
        (Attribute::NeverExtractable(true), "CKA_NEVER_EXTRACTABLE"),
    ] {
        ensure!(
            attributes.contains(&expected),
            "the key lacks {name}, so a key file can have its seed, and each of them would pay a reference once. Generate a non-extractable key in the token, and name any earlier key file as its --predecessor"
        );
    }
    Ok(())
}

/// Marks the errors of an outage as [`Unavailable`]. No error of a PIN is among them, because
/// repeated logins would lock the token.
fn classify_error(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(Error::Pkcs11(
            RvError::DeviceError
            | RvError::DeviceRemoved
            | RvError::GeneralError
            | RvError::SessionClosed
            | RvError::SessionHandleInvalid
            | RvError::TokenNotPresent,
            _,
        )) => Unavailable::wrap_error(error),
        _ => error,
    }
}
