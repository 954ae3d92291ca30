//! [`PushConfig`]: the push services to which satellites may connect.

use serde::{Deserialize, Serialize};
use zimra_orbit::ParameterError;

/// The `[push]` table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PushConfig {
    /// The origins of permitted endpoints. `*.` before a host name stands for any subdomain. It is
    /// empty by default, which turns push off, because users choose the endpoints; see journal/web-push.md.
    pub origins: Vec<String>,
    /// A `mailto:` or `https:` URL at which push services can reach the operator.
    pub contact: String,
}

impl PushConfig {
    /// Returns whether the URL `endpoint` has a path, and one of `origins`.
    pub fn is_permitted(&self, endpoint: &str) -> bool {
        let Some((scheme, authority, Some(_))) = split_url(endpoint) else { return false };
        let mut origins = self.origins.iter().filter_map(|origin| split_url(origin));
        is_plain_authority(&authority)
            && origins.any(|(origin_scheme, pattern, _)| {
                let suffix = pattern.strip_prefix('*');
                origin_scheme == scheme
                    && suffix.map_or(authority == pattern, |suffix| authority.ends_with(suffix))
            })
    }

    pub(crate) fn validate(&self) -> Result<(), ParameterError> {
        for origin in &self.origins {
            let is_valid = split_url(origin).is_some_and(|(scheme, authority, path)| {
                matches!(&*scheme, "http" | "https")
                    && path.is_none_or(str::is_empty)
                    && is_plain_authority(authority.strip_prefix("*.").unwrap_or(&authority))
            });
            if !is_valid {
                return Err(ParameterError(format!(
                    "push.origins has {origin:?}: expected an origin without a path, such as \
                     \"https://push.example.org\" or \"https://*.example.org\""
                )));
            }
        }
        if !self.origins.is_empty() && !is_valid_contact(&self.contact) {
            return Err(ParameterError(format!(
                "push.contact is {:?}: expected a URL such as \"mailto:operator@example.org\"",
                self.contact
            )));
        }
        Ok(())
    }
}

/// Returns whether `contact` is a `mailto:` URL with an address, or an `https:` URL with a host.
fn is_valid_contact(contact: &str) -> bool {
    let host = match contact.strip_prefix("mailto:") {
        Some(address) => address.split_once('@').filter(|it| !it.0.is_empty()).map(|it| it.1),
        None => contact.strip_prefix("https://"),
    };
    !contact.contains(char::is_whitespace)
        && host.and_then(|it| it.split(['/', '?', '#']).next()).is_some_and(is_plain_authority)
}

/// Returns the scheme and authority in lowercase, and what follows the next slash.
fn split_url(url: &str) -> Option<(String, String, Option<&str>)> {
    let (scheme, rest) = url.split_once("://")?;
    let (authority, path) = rest.split_once('/').map_or((rest, None), |it| (it.0, Some(it.1)));
    Some((scheme.to_ascii_lowercase(), authority.to_ascii_lowercase(), path))
}

/// Returns whether `authority` is a host with an optional port, which all URL parsers read alike.
fn is_plain_authority(authority: &str) -> bool {
    let (host, port) = authority.split_once(':').unwrap_or((authority, "1"));
    let is_label = |label: &str| {
        !label.is_empty() && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
    };
    host.split('.').all(is_label) && port.parse::<u16>().is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_config(origins: &[&str]) -> PushConfig {
        let origins = origins.iter().map(|&it| it.to_owned()).collect();
        PushConfig { origins, contact: "mailto:operator@example.org".into() }
    }

    #[test]
    fn endpoint_must_have_exactly_a_listed_origin() {
        let config = build_config(&["https://Push.example.org/", "https://*.example.net"]);
        config.validate().unwrap();
        for endpoint in ["https://push.example.org/a", "HTTPS://a.b.example.net/w/?token=a@b"] {
            assert!(config.is_permitted(endpoint), "{endpoint}");
        }
        for endpoint in [
            "http://push.example.org/a",
            "https://push.example.org:444/a",
            "https://push.example.org.example.com/a",
            "https://push.example.org@example.com/a",
            "https://example.com?.example.net/a",
            "https://example.com#.example.net/a",
            "https://example.com\\.example.net/a",
            "https://badexample.net/a",
            "https://.example.net/a",
            "push.example.org/a",
        ] {
            assert!(!config.is_permitted(endpoint), "{endpoint}");
        }
    }

    #[test]
    fn invalid_origin_or_contact_is_named() {
        for origin in ["example.org", "https://example.org/path", "https://*", "ftp://example.org"]
        {
            assert!(build_config(&[origin]).validate().unwrap_err().0.contains(origin));
        }
        let validate_contact = |contact: &str| {
            PushConfig { contact: contact.into(), ..build_config(&["http://push:8080"]) }.validate()
        };
        for contact in
            ["", "mailto:", "mailto:a", "mailto:@example.org", "mailto: a@example.org", "https://"]
        {
            assert!(validate_contact(contact).expect_err(contact).0.contains("push.contact"));
        }
        for contact in ["mailto:a+b@example.org?subject=push", "https://example.org/contact"] {
            validate_contact(contact).unwrap();
        }
    }
}
