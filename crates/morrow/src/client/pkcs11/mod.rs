//! Signs with an Ed25519 key in a PKCS#11 token, through a pool of sessions.

mod uri;

use std::sync::{Mutex, MutexGuard, PoisonError};

use anyhow::{Context, Result, bail, ensure};
use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use morrow_crypto::{PublicKey, Signature};
use morrow_node::read_secret_file;
use morrow_payments::ExternalSigner;
use rayon::{ThreadPool, ThreadPoolBuilder};
use uri::KeyUri;

pub struct TokenSigner {
    module: Pkcs11,
    uri: KeyUri,
    public_key: PublicKey,
    pool: Mutex<Pool>,
    threads: ThreadPool,
}

#[derive(Default)]
struct Pool {
    /// Each with the handle of the private key.
    idle_sessions: Vec<(Session, ObjectHandle)>,
    /// A few more attempts would lock the token.
    is_pin_refused: bool,
}

impl TokenSigner {
    pub fn open(uri: &str) -> Result<Self> {
        let uri: KeyUri = uri.parse()?;
        let module = Pkcs11::new(&uri.module_path)
            .with_context(|| format!("cannot load {}", uri.module_path.display()))?;
        match module.initialize(CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK)) {
            // A predecessor can be in the same token.
            Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
            result => result?,
        }
        let mut signer = Self {
            threads: ThreadPoolBuilder::new()
                .num_threads(uri.session_count)
                .build()?,
            module,
            uri,
            public_key: PublicKey([0; 32]),
            pool: Mutex::default(),
        };
        let (session, private_key) = signer.take_session()?;
        check_key_origin(&session, private_key)?;
        signer.public_key = signer.read_public_key(&session)?;
        signer
            .lock_pool()
            .idle_sessions
            .push((session, private_key));
        Ok(signer)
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
            bail!(
                "{} tokens have the label {label:?} and the URI's model, manufacturer and serial, expected 1",
                slots.len()
            );
        };
        let (session, pin) = (
            self.module.open_ro_session(slot)?,
            read_secret_file(&self.uri.pin_path)?,
        );
        let pin = str::from_utf8(&pin)?.trim_end_matches(['\r', '\n']);
        match session.login(UserType::User, Some(&pin.into())) {
            Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => {
                pool.is_pin_refused = true;
                bail!(describe_refusal());
            }
            result => result?,
        }
        let private_key = self.find_key(&session, ObjectClass::PRIVATE_KEY)?;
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

impl ExternalSigner for TokenSigner {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_message(&self, message: &[u8]) -> Result<Signature> {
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

    fn get_thread_pool(&self) -> &ThreadPool {
        &self.threads
    }
}
